# A volatile row subquery ran once for each column

Status: fixed

**Found by** an independent tester (a model), with `row_subquery_runs_per_column.sql`.

**Symptom**: `SET (a, b) = (SELECT ... ORDER BY random() LIMIT 1)` stored columns of different rows.

**Cause**: Each column evaluated the subquery and relied on its cache, which a volatile correlated subquery does not
have.

**Fix**: `SharedValues` evaluates it once into a slot, with a `Let` around the first reader. The same mistake was in two
other constructs. The volatile operand of `IN (subquery)` ran for each row of the subquery, or once for the statement,
and `(random(), a) < (b, c)` ran its call twice.

**Cost**: Not measured.

**Test**: `ScriptTest` with `volatile-calls.sql`, and `DifferentialIT.evaluationMatchesPostgres`.
