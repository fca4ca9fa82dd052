# DROP ATTRIBUTE made two partition bounds equal

Status: fixed

**Found by** an independent tester (a model), with `dropped_field_hides_partition.py`.

**Symptom.** No statement on the parent saw one of the two partitions.

**Cause.** Nothing checked the partition keys of a changed type.

**Fix.** `RowTypeChanges.checkPartitionKey` refuses to drop a field of a key column, and to add or drop one if a key expression uses the
whole value.

**Cost.** PostgreSQL accepts the change. A drop that would keep the bounds distinct is refused too.

**Test.** `DefinitionMeaningTest.fieldChangeLeavesEachRowInItsPartition`.
