# A handler missed the error of LOCK TABLE NOWAIT

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** `EXCEPTION WHEN lock_not_available` did not catch the 55P03 of `LOCK TABLE ... NOWAIT`, or of a `lock_timeout` that `set_config` had set in
the same statement.

**Cause.** [The earlier fix](handler-misses-lock-timeout.md) tested the setting only before each statement. The wait ended the non-blocking attempt, and
timed out outside the routine.

**Fix.** Within a block with handlers, both make the attempt blocking.

**Cost.** Such a call runs on a worker thread.

**Test.** `RoutineSessionTest.handlerCatchesALockTimeoutThatItsStatementHasSet`.
