# A dropped function made another session's temporary table unreadable

Status: fixed

**Found by** an independent tester (a model), with `dropped_function_breaks_temporary_table.py`.

**Symptom.** After `DROP FUNCTION ... CASCADE`, every statement on the table got 42883.

**Cause.** The overlay kept the indexes, checks and defaults that call the function.

**Fix.** `TemporaryDependents.removeDroppedCalls` removes them. A generated column keeps its values as a plain one, where PostgreSQL drops
it.

**Cost.** None.

**Test.** `RoutineIndexTest`.
