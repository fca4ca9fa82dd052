# A subscription refused a `TRUNCATE` of tables that a partitioned table references

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** The subscription stopped with 0A000.

**Cause.** The stream names the partitions, and the foreign key belongs to their parent.

**Fix.** A replicated `TRUNCATE` that has a partition does not check foreign keys, like the other changes.

**Cost.** None.

**Test.** `SubscriptionIT.truncatesATableThatAPartitionedTableReferences`.
