# COPY ... WHERE and conflict targets ignored the time zone and search path

Status: fixed

**Found by** an independent tester (a model), with `copy_where_ignores_time_zone.sql`.

**Symptom**: COPY dropped rows that satisfied its condition, and `ON CONFLICT` got 42P10 or 42704.

**Cause**: The user's text was compiled with the settings of stored expressions.

**Fix**: Both use `TableExpressions.forUserText`.

**Cost**: None.

**Test**: `CopyTest.conditionHasTheTimeZoneOfItsSession`, and `ScriptTest` with `conflict-inference.sql`.
