# A handler missed a lock timeout that its own block had set

Status: fixed

**Found by** an independent tester (a model), with `handler_misses_lock_timeout.py`.

**Symptom.** 55P03 reached the client.

**Cause.** Only the start of a block moved the statement to a worker. On the event loop, a wait ends the attempt and times out outside it.

**Fix.** Each statement within a block with handlers makes that check.

**Cost.** Such a statement runs on a worker.

**Test.** `RoutineSessionTest.handlerCatchesALockTimeoutThatItsBlockHasSet`.
