# LIKE gave the wrong error for a check or index with a whole-row reference

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom**: It reported a missing table, where PostgreSQL gives 0A000.

**Cause**: The copied text still named the source table.

**Fix**: `TableCopy` refuses such an expression.

**Cost**: None.

**Test**: `ScriptTest` with `whole-row-copies.sql`.
