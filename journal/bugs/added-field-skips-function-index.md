# Adding a field did not rebuild an index on a function's result

Status: fixed

**Found by** an independent tester (a model), with `added_field_skips_function_index.sql`.

**Symptom.** Queries missed rows and counted a deleted one.

**Cause.** Only indexes over a column of the type were rebuilt.

**Fix.** `RoutineIndexes.rebuildForTypes` follows the signatures and bodies of the reachable functions.

**Cost.** The rebuild. If the function fails with the new fields, so does the `ALTER TYPE`.

**Test.** `RoutineIndexTest`.
