# `DROP COLUMN ... CASCADE` got 2BP01 for a column that a body writes

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** PostgreSQL drops the routine.

**Cause.** A body depended only on the columns that it reads.

**Fix.** `WriteTarget` records the target columns of `INSERT`, `UPDATE` and `MERGE` too.

**Cost.** None.

**Test.** `DefinitionMeaningTest.cascadeDropsTheBodyThatWritesADroppedColumn`.
