# Replacing a function left another session's temporary index stale

Status: fixed

**Found by** an independent tester (a model), with `replaced_function_skips_temporary_index.py`.

**Symptom.** A lookup missed its row, and a unique index took a duplicate.

**Cause.** No session can rebuild the index of another, and claims were tested only at a rename.

**Fix.** A temporary index claims every routine and type that it can use, under a second ID, and their change gets 55006. Earlier releases
ignore that ID. PostgreSQL accepts the change and leaves the index stale.

**Rejected.** The existing claim of an expression: a mere default would then block `CREATE OR REPLACE FUNCTION`.

**Cost.** The change must wait until the temporary index is gone.

**Test.** `RoutineIndexTest`.
