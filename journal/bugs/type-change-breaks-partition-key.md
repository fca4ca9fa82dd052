# ALTER TYPE ignored partition keys

Status: fixed

**Found by** an independent tester (a model), with `type_change_breaks_partition_key.py`.

**Symptom.** After a rename of a field or a label, the table was unreadable, or equal keys went to different partitions.

**Cause.** `DefinitionCheck.bindTable` omitted the partition key.

**Fix.** `StoredDefinitions` lists it for [`MeaningCheck`](../definition-meanings.md).

**Cost.** The change is refused where PostgreSQL follows it, as it already was for a check or a view.

**Test.** `DefinitionMeaningTest.typeChangeKeepsTheMeaningOfEveryDefinition`.
