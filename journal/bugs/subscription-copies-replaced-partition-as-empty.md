# A subscription copied a replaced partition as empty

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** Under `publish_via_partition_root`, PostgreSQL dropped a partition and attached a filled successor between a copy's snapshot and its `COPY`. The table reached state `r` without those rows. A PostgreSQL 18 subscriber does the same.

**Cause.** [The check for a rewritten table](subscription-copies-rewritten-table-as-empty.md) saw only the current partitions, and the snapshot lacks the successor.

**Fix.** The copy also restarts if a partition of its snapshot has left the tree. An added partition restarts nothing, since `ATTACH` does not wait for a long `COPY`. A partition with a pending `DETACH CONCURRENTLY` is excluded, or each attempt would restart.

**Cost.** A partition that is dropped in that interval restarts the copy needlessly.

**Test.** `CopySnapshotIT.copyRestartsIfAPartitionIsReplacedAfterTheSnapshot` and `copyIgnoresAPartitionWhoseDetachmentIsPending`.
