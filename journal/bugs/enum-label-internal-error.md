# A statement got XX000 for an enum label that was added while it waited

Status: fixed

**Found by** an independent tester (a model), with `enum_label_internal_error.py`.

**Symptom**: A READ COMMITTED `UPDATE ... RETURNING` failed on the row that it had waited for.

**Cause**: It read the newest version of the row with the types of its plan.

**Fix**: If a row has an unknown label and the catalog has changed, `SqlEngine` reruns the statement, or reports 40001
if it cannot run again. Table locks for `ADD VALUE` were rejected, since it blocks no writer in PostgreSQL.

**Cost**: The rerun has a new snapshot, where PostgreSQL keeps the old one.

**Test**: `StatementSchemaTest.statementThatWaitedReadsAnEnumLabelThatWasAddedMeanwhile`.
