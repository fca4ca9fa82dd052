# ALTER COLUMN TYPE still omitted some implicit casts

Status: fixed

**Found by** an independent tester (a model), with `type_change_omits_some_casts.py`.

**Symptom**: A check with a `smallint` in `COALESCE` or `%`, or with a text `IN` list, changed its meaning.

**Cause**: [The first fix](type-change-reinterprets-literal.md) skipped casts between integers, on the wrong guess that
mixed operators were bound through casts here. `IN` and `BETWEEN` derive types from their operand, and PostgreSQL stores
them expanded.

**Fix**: `ImplicitCasts` keeps every implicit cast, and expands both. A comparison of 3,884 type changes with PostgreSQL
15 then agreed. It left out two forms that PostgreSQL refuses with 42883 and that succeed here: a cast of a text column
to text, and a `varchar` operand of `CASE`.

**Cost**: None.

**Test**: `ScriptTest` with `retyped-expressions.sql`.
