# A prepared SELECT * returned values under each other's names

Status: fixed

**Found by** an independent tester (a model): `prepared_statement_swaps_columns.py`.

**Symptom.** After a migration or a search path change had reordered two columns of one type, pgjdbc read them swapped.

**Cause.** Only the result's type OIDs were compared with those that the client was told.

**Fix.** A request also carries a 64-bit digest of the names, to a coordinator that supports cluster version 3. PostgreSQL
compares type modifiers too; that was rejected, since docs/operations.md promises that writers continue when a column is widened.

**Cost.** Eight bytes for each forwarded prepared query, and a pass over its column names; not measured.

**Test.** `PreparedStatementChangeTest.reorderedColumnsAreRefused`.
