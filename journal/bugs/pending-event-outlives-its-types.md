# A deferred trigger event outlived changes of its types and its trigger

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A pending event kept the old labels and fields after `ALTER TYPE`, and fired after `DISABLE TRIGGER`.

**Cause.** Only changes of the table's own record were refused.

**Fix.** Both get 55006 while the table has pending events.

**Cost.** PostgreSQL permits the `ALTER TYPE`.

**Test.** `DefinitionMeaningTest.pendingEventKeepsItsTypesAndItsTrigger`.
