# A parameter that was a ROLLUP key became NULL in other outputs

Status: fixed

**Found by** an independent tester (a model), with `rollup_nulls_parameter.py`.

**Symptom**: The total row of `SELECT $1, sum(amount) * $1 ... GROUP BY ROLLUP (1)` had two nulls.

**Cause**: Only a literal key got a slot of its own.

**Fix**: Every immutable key without columns does, as PostgreSQL folds those to constants. `GROUPING` finds that slot.

**Cost**: None.

**Test**: `ParametersTest.groupingKeyDoesNotMakeOtherUsesOfItsParameterNull`, `ScriptTest` with `grouping-sets.sql`, and
`DifferentialIT.evaluationMatchesPostgres`.
