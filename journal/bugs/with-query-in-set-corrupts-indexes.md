# A data-modifying WITH query in SET corrupted indexes

Status: fixed

**Found by** an independent tester (a model): `cte_in_set_corrupts_indexes.py`.

**Symptom.** If the query wrote the row that the outer `UPDATE`, `ON CONFLICT` or `MERGE` was about to write, its change was
overwritten. Index entries were left behind, a unique column got duplicates, and a deleted row returned.

**Cause.** Such a query starts when it is first read. The test for a row that the statement has written came at the lock, before
the assignments and the recheck.

**Fix.** `RowUpdater.tryUpdate` and `RowDeleter.tryDelete` repeat the test after the last expression. The row is skipped, or
`MERGE` gives 21000, as in PostgreSQL.

**Cost.** One more lookup in the transaction's writes for each updated or deleted row. Not measured.

**Test.** `ScriptTest` with `modification.sql`, and `FullRecheckTest` for `DELETE`.
