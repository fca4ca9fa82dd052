# A function's `ALTER TYPE` lost the row of its calling statement

Status: fixed

**Found by** an independent tester (a model), with `12-routines/nested_type_change_loses_rows.sql`.

**Symptom.** An acknowledged row or index entry went to storage that the function had just replaced.

**Cause.** Tables in use were checked before the indexes on the type were rebuilt.

**Fix.** `ActiveStatements.requireUnusedTables` follows the last edit.

**Failed attempts.** None.

**Cost.** Such a function gets 55006.

**Test.** `NestedSchemaChangeTest.indirectChangeIsRefusedIfItsCallerWouldMissIt`.
