# NULLIF, CASE, VARIADIC and interval input resolved types differently

Status: fixed

**Found by** an independent tester (a model), with `implicit_cast_differences.sql`.

**Symptom**: A timestamptz from `NULLIF` of a date, a wrong `CASE` branch, a JSON string for a number, and a date read
as an interval.

**Cause**: `NULLIF` returned its operand after the comparison's cast. `CASE` unified all its operands. `VARIADIC` did
not unify its elements. The interval parser took `-10` after a year and month for a new field.

**Fix**: Each follows PostgreSQL. A `CASE` whose branches cast the operand differently becomes a searched `CASE`; only
if the operand is also volatile, or has over 1,000 nodes, are the types still unified.

**Cost**: An index or generated column with such an expression can change; the migration to cluster version 3 repairs
them. A stored `VARIADIC` array whose elements have no common type now gets an error.

**Test**: `ScriptTest` with `type-resolution.sql`, and `DifferentialIT.evaluationMatchesPostgres`.
