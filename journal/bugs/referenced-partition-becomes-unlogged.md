# A referenced partition could become UNLOGGED

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `SET UNLOGGED` succeeded for a partition of a table that a permanent one references.

**Cause.** It looked only at the foreign keys that name the partition itself.

**Fix.** It also looks at those of its ancestors.

**Cost.** None.

**Test.** `DefinitionMeaningTest.referencedPartitionStaysLogged`.
