# ROLLBACK TO undid what routines had done before the savepoint

Status: fixed

**Found by** an independent tester (a model), with `rollback_to_undoes_earlier_routine_state.sql`.

**Symptom.** A cursor from before the savepoint was closed, and a deferred trigger that had fired ran again.

**Cause.** The session's undo position was keyed by the transaction's savepoint number, which only a write or a lock changes.

**Fix.** A handle of `Savepoints` stands for both. `ReplicaExecution` keeps its own, which also name the savepoint of the coordinator's transaction,
so a reader's later cursors are closed even while it holds locks there. The same mistake was in `CoordinatorLink`: repeating a reader's first call on
the coordinator undid all of the reader's cursors.

**Cost.** None that was measured. Handles are opaque to other nodes, so no format changes.

**Test.** `RoutineStatementTest.rollbackToUndoesOnlyLaterCursors`, `rollbackToQueuesNoFiredTriggerAgain` and
`repeatedCallOnTheCoordinatorKeepsTheCursorsOfAReader`.
