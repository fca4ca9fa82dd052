# A body did not depend on the columns that it reads

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A new type for such a column changed the body's result, and `DROP COLUMN ... CASCADE` got 2BP01 instead of dropping the
routine.

**Cause.** `Dependencies` knew only the relations of a body.

**Fix.** It binds the body for the columns that its expressions name. The change of type gets 0A000, as in PostgreSQL.

**Cost.** A drop or a change of type binds the bodies that use the table.

**Test.** `DefinitionMeaningTest.cascadeDropsTheBodyThatReadsADroppedColumn` and `changeOfWhatABodyDenotesIsRefused`.
