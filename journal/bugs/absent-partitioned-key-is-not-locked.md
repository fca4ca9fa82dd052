# A serializable lock by key missed an absent key of a partitioned table

Status: fixed

**Found by** an independent tester (a model), with `absent_partitioned_key_is_not_locked.py`.

**Symptom.** Another session could insert the key, and the first then got 40001.

**Cause.** Only a plain `PointLookup` locked its key, and a generic plan has a `PartitionScan` above it.

**Fix.** `LockPlanner.addKeyLock` gives the lock to the lookup of each partition.

**Cost.** None.

**Test.** `SkippedKeyLockTest.absentKeyOfAPartitionedTableIsLocked`.
