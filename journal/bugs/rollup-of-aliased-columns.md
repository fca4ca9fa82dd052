# ROLLUP treated two names of one column as one key

Status: fixed

**Found by** an independent tester (a model), with `rollup_of_aliased_columns.sql`.

**Symptom**: Duplicates of the detail rows replaced the subtotals.

**Cause**: A view or subquery gave both names the same slot.

**Fix**: Under grouping sets, `QueryBinder.materializeColumns` copies the duplicate. Other queries keep the shared slot,
so their plans and stored views are unchanged.

**Cost**: Not measured.

**Test**: `ScriptTest` with `grouping-sets.sql`, and `DifferentialIT.evaluationMatchesPostgres`.
