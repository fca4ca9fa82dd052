# A function attached the parent of the partition that its caller wrote

Status: fixed

**Found by** an independent tester (a model), with `nested_attach_of_ancestor_hides_row.py`.

**Symptom.** The row was stored outside the new bound, where a query of the root for its key did not find it.

**Cause.** The writer's plan had the bounds of its earlier ancestors, and the check of tables in use had no ancestors.

**Fix.** Attaching an ancestor of a table that a running statement can write, also through a foreign key, gets 55006.

**Failed attempts.** None.

**Cost.** PostgreSQL checks the row against the new bound instead.

**Test.** `NestedSchemaChangeTest.indirectChangeIsRefusedIfItsCallerWouldMissIt`.
