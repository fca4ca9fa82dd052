# A function with a handler did not find a cursor of the coordinator

Status: fixed

**Found by** an independent tester (a model), with `handler_hides_coordinator_cursor.sql`.

**Symptom.** At READ COMMITTED, the handler caught 34000 for an open cursor.

**Cause.** The call ran on the session's node, which has no such cursor, and the coordinator validated it since it had read no row.

**Fix.** A missing cursor forbids the replay, which ends a local execution.

**Cost.** A transaction that has handled that error is not replayed in a failover.

**Test.** `ProceduralCodeTest.handlerDoesNotHideACursorOfTheCoordinator`.
