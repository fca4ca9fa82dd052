# archive list --table missed a partitioned table

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** No transaction matched the name of a partitioned table.

**Cause.** The archive named only tables with storage.

**Fix.** `quorate_storage` has the ancestors of each partition, and `tables.json` the partitions that each table has had.

**Cost.** A table that was once attached still matches its former parent.

**Test.** `PointInTimeRecoveryIT.listsThePartitionsOfATable`.
