# A parent's `SET NOT NULL` raced with a partition's `DROP NOT NULL`

Status: fixed

**Found by** an independent tester (a model), with `parent_not_null_races_with_partition.py`.

**Symptom.** Both committed, and the column took nulls.

**Cause.** Each read the other table without a lock.

**Fix.** `ChangeFootprint.addPartitionTrees`: a change of a partitioned table conflicts with each change of a table below it.

**Rejected.** A lock on the parent's record for each change of a partition: an index build would block the removal of a sibling.

**Cost.** A partition's DDL now waits for uncommitted DDL of its ancestors, also with `ONLY`. Different partitions stay independent.

**Test.** `SchemaChangePairTest`.
