# A cursor was thought to hide the loss of an advisory lock

Status: refuted

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** None: the session gets 57P01, whether its cursor is postponed, complete or still streaming.

**Cause.** The fix of [the same gap for portals](paused-portal-hides-advisory-lock-loss.md) covers every intermediate
reply.

**Fix.** None.

**Cost.** None.

**Test.** `AdvisoryLockRoutingTest.lossOfALockThatACursorTookEndsTheSession`.
