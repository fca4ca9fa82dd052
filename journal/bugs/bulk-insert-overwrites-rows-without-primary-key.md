# A load without a primary key stored fewer rows than it reported

Status: fixed

**Found by** an independent tester (a model), with `10-rows/bulk_insert_overwrites_rows_without_primary_key.py`.

**Symptom.** `INSERT ... SELECT` of 5,000 rows of 20 KB into a new table reported them all, and stored about a fifth.

**Cause.** A rerun gets the sequence values of its discarded attempt. `RowKeys.reserveRowIds` took such a single row ID for the end of
a block of 1,024, so blocks overlapped. Any rerun of a load could do so, as could a value that a replay supplied.

**Fix.** `SequenceDraws` reuses only a draw with the same increment, and a block never takes a supplied value. As a guard, `BulkWriter`
looks for equal row IDs as it does for a unique key, and fails the statement.

**Failed attempts.** None.

**Cost.** One comparison for each reused draw, and for each sorted row of a load without a primary key.

**Test.** `BulkInsertTest.loadWithoutPrimaryKeyStoresEveryRow`.
