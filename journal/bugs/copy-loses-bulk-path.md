# A large COPY got 54000 after a concurrent ANALYZE, or with a deferrable constraint

Status: fixed

**Found by** an independent tester (a model), with `copy_loses_bulk_path.py`.

**Symptom**: A load of an empty table without a foreign key hit the limit of a transaction.

**Cause**: `BulkLoad.tryLockLate` compared whole table records, and `isSuitable` excluded deferrable indexes.

**Fix**: The comparison ignores the row count and the grants, and the load starts from the current record. A duplicate
in a deferrable index goes to the ordinary check, which throws or defers it.

**Cost**: None.

**Test**: `LateBulkLoadTest.passesTheLimitAfterAnalyzeAndGrant` and `BulkLoadLimitTest`.
