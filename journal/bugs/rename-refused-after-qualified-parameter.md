# A routine could not be renamed once its body qualified a parameter

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `ALTER FUNCTION ... RENAME` got 2BP01, also where `ADD COLUMN` had inserted the qualifier. PostgreSQL accepts it.

**Cause.** The body's text had the old name.

**Fix.** `StandardBodies.renameQualifiers` rewrites it. The change still gets 2BP01 if a table of the body would capture the new name.

**Cost.** None.

**Test.** `DefinitionMeaningTest.qualifiedParameterFollowsTheNameOfItsRoutine`. The case of `changeOfWhatABodyDenotesIsRefused` that expected the refusal now has such a table.
