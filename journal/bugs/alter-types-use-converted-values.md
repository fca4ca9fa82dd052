# Several type changes in one ALTER TABLE stored wrong values

Status: fixed

**Found by** an independent tester (a model), with `alter_types_use_converted_values.py`.

**Symptom**: A `USING` expression read the converted value of another column. Constraints were checked on half-converted
rows, so valid statements failed.

**Cause**: Each action rewrote the table by itself.

**Fix**: `ColumnTypeChange.apply` takes all type changes of the statement, and rewrites once. Each expression is
compiled for the table as it was before the statement, so it can also read a column that the statement drops. `DROP NOT
NULL`, `DROP EXPRESSION` and `SET NOT NULL` moved to the passes that they have in PostgreSQL. Contradiction X10 went
with it: a widening under an expression or partial index rebuilds that index and not the table.

**Cost**: None: there are fewer rewrites. Not measured.

**Test**: `ScriptTest` with `combined-alterations.sql`, recorded from PostgreSQL 15, and
`OnlineAlterationTest.wideningUnderAnExpressionIndexDoesNotRewriteTheTable`.
