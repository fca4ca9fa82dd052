# DDL on a temporary table got 40001 after any unrelated schema change

Status: fixed

**Found by** an independent tester (a model), with `temporary_index_fails_on_unrelated_ddl.py`. The `DROP` is from KL19.

**Symptom**: An index build failed, even at READ COMMITTED, while another session created tables.

**Cause**: Such DDL has no schema lock. Its sweep, its table locks and the lookup of `DROP` each made the attempt stale
at any schema change, after a loader had forbidden a rerun.

**Fix**: It takes no table lock, its sweep passes unrelated changes, and `DROP` refreshes the snapshot only if a name is
not that of a temporary relation.

**Cost**: None.

**Test**: `LoadedStorageTest`.
