# An UPDATE from a FULL JOIN skipped a row that had changed

Status: fixed

**Found by** an independent tester (a model), with `full_join_update_lost.py`.

**Symptom**: Two committed updates added 100 and 7 to a balance, and left 100, at either isolation level.

**Cause**: `LockPlanner.collectConditions` took the conditions of a full join's left input for ones that every joined
row satisfies. The recheck tested them on a null-extended row, and dropped it.

**Fix**: The planner no longer descends into a full join. The locked table cannot be inside one, and a lateral reference
to it already reruns the statement.

**Cost**: None.

**Test**: `LockedJoinTest.recheckIgnoresTheConditionsOfANullExtendedInput`, and
`DifferentialIT.readCommittedSchedulesOfJoinsMatchPostgres`.
