# The rows of failed bulk loads accumulated on disk

Status: fixed

**Found by** an independent tester (a model), with `failed_loads_accumulate_on_disk.py`.

**Symptom**: Six failed attempts at one `CREATE TABLE AS` of 50 MB left 298 MiB.

**Cause**: The next schema change freed them in its own transaction, so a retry that failed undid the cleanup.

**Fix**: A side transaction frees the keys. The last failed load still stays until the next DDL statement starts.
Deleting the pending records in that side transaction was tried, and gave 40001 to a transaction that had rolled a load
back to a savepoint.

**Cost**: One more commit in the first DDL statement after a failed load.

**Test**: `LoadedStorageTest.failedLoadsDoNotAccumulate`. `LargeTableTest` now checks that abandoned keys exist before
its failing `DROP INDEX`, which frees them.
