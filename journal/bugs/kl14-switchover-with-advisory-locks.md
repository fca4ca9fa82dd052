# A switchover gives up while a session holds an advisory lock

Status: refuted

**Found by** an independent tester (a model): KL14.

**Symptom.** `quorate switchover` reported open transactions although no session was in one.

**Cause.** Each session-level lock is held by a transaction of its own, for which the switchover waits.

**Fix.** Giving up with no change is the promised behaviour: handing over would lose the lock and close its session, and
routine changes close no session. The message and the docs now name advisory locks.

**Cost.** None.

**Test.** `AdvisoryLockRoutingTest.switchoverWaitsUntilALockIsReleased`.
