# DISCARD ALL returned before its advisory locks were released

Status: fixed

**Found by** an independent tester (a model): `discard_all_returns_before_unlock.py`.

**Symptom.** Another node's pg_try_advisory_lock was refused in 225 of 2,000 attempts.

**Cause.** The release was a CLOSE_SESSION frame, which has no reply.

**Fix.** A session that holds such locks first runs pg_advisory_unlock_all().

**Cost.** Two round trips, only for such a session.

**Test.** `SessionStateTest.discardAllWaitsForTheReleaseOfAdvisoryLocks`.
