# LISTEN in a routine missed notifications

Status: fixed

**Found by** an independent tester (a model), with `listen_in_routine_misses_notification.py`.

**Symptom.** A procedure that had committed a LISTEN, and a function that notified its own new channel, lost notifications.

**Cause.** The session subscribed only when the client's statement had ended.

**Fix.** It also subscribes before each commit: its own, a procedure's, and the one that follows deferred triggers.

**Other attempts.** The first version missed deferred triggers of a follower's session, whose announcement takes another path.

**Cost.** One comparison for each commit. Below cluster version 5, the coordinator may announce no channels of a procedure or a deferred trigger to
another node.

**Test.** `RoutineSessionTest.listenInAProcedureStartsAtItsCommit` and `listenInARoutineGetsTheNotificationsOfItsTransaction`.
