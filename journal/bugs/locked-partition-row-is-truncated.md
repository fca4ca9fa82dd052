# `FOR UPDATE` by key did not lock its partition in a custom plan

Status: fixed

**Found by** an independent tester (a model), with `locked_partition_row_is_truncated.py`.

**Symptom.** `TRUNCATE` of the partition committed under the row lock, and the holder then overwrote the reloaded row.

**Cause.** Pruning at planning left a `PointLookup`, which locked only the parent.

**Fix.** It locks the key's partition, as `LockRows` does.

**Cost.** A null check for each locking lookup.

**Test.** `FullRecheckTest.lockByKeyAlsoLocksThePartition`.
