# A query succeeded in a session that had lost its advisory lock

Status: fixed

**Found by** an independent tester (a model), with `query_succeeds_after_advisory_lock_loss.py`.

**Symptom.** A leader that checked its connection got its successor's row, and 57P01 only at the next message.

**Cause.** The loss was checked when a message arrived, against what the node knew then. A local read never asked the
coordinator.

**Fix.** A holder's queries [run on the coordinator](advisory-unlock-ignored-in-read-only.md) that has its locks, which
confirms its term before it replies. A lost request then gives 57P01 instead of 40001. A second check after a local read
was rejected: it misses locks that the coordinator released after 0.7 s of silence, of which the node learns later.

**Cost.** That of forwarding those queries.

**Test.** `AdvisoryLockRoutingTest.queryFailsBeforeItsNodeKnowsOfTheSuccessor` and
`queryFailsBeforeItsNodeKnowsOfALostChannel`.
