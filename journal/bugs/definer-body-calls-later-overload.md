# A body called an overload that another role created later

Status: fixed

**Found by** an independent tester (a model), with `definer_body_calls_later_overload.py`.

**Symptom.** A `SECURITY DEFINER` function with a `RETURN` body ran another role's new overload as its owner.

**Cause.** The stored text has a schema and a name, and overloads were resolved at each compilation.

**Fix.** `NameResolver.forStandardBody` finds only the routines whose OIDs the body recorded at creation, so existing bodies are repaired
too. `StandardBodies.checkOverloads` refuses an overload that the text would denote, since a restore of its dump would call that one.

**Cost.** PostgreSQL accepts that overload. A cast in the body permits it.

**Test.** `CodeRoleTest.bodyIgnoresAnOverloadThatWasCreatedConcurrently`, `DefinitionMeaningTest.changeOfWhatABodyDenotesIsRefused`.
