# In a rolling upgrade, pg_dump through a 0.1.0 node omits some indexes

Status: fixed

**Found by** an independent tester (a model), with `mixed_dump_omits_indexes.py`.

**Symptom.** Once an upgraded node has coordinated, `pg_dump` through a 0.1.0 node exits with 0 without the non-unique expression and partial indexes whose entries can differ between releases. A dump through an upgraded node has them.

**Cause.** `Migration.hideExposedIndexes` marks those indexes invalid. Release 0.1.0 reads that one flag both in its planner and for `pg_index.indisvalid`, and `pg_dump` skips an invalid index.

**Fix.** None. Leaving the index valid would let queries on 0.1.0 nodes miss rows again, which is worse. The manual says to dump through an upgraded node.

**Cost.** Not measured.

**Later.** Since [cluster version 4](../cluster-version-4.md), these releases cannot share a cluster with a later one, so the code and the tests for that are deleted.
