# The replica identity of a partitioned table did not restore

Status: fixed

**Found by** an independent tester (a model), with `partitioned_replica_identity_does_not_restore.py`.

**Symptom.** `REPLICA IDENTITY USING INDEX` got 0A000.

**Cause.** The index of the parent is invalid until the dump attaches those of the partitions.

**Fix.** A partitioned table accepts an invalid index. It has no entries to read.

**Cost.** None.

**Test.** `DumpStatementTest.replicaIdentityPrecedesTheIndexesOfPartitions`.
