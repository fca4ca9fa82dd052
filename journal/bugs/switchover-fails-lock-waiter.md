# A lock waiter got 40001 after a switchover

Status: fixed

**Found by** an independent tester (a model), with `switchover_fails_lock_waiter.py`.

**Symptom.** For 15 s after a switchover or a cluster's first election, a statement that waited behind two holders of a row was refused.

**Cause.** Every term but the first counted as following a failover.

**Fix.** From cluster version 5 on, a completed drain commits a mark with its term, and a resumption clears it. A coordinator whose predecessor left the mark, or that has none, sets no deadline.
Inferring a failover from delayed transactions was tried first, and failed: a drain delays them too, and so does a new session's allowance for its reconnection.

**Cost.** One more commit in each switchover, and a second in one that is abandoned after its drain.

**Test.** `FailoverLockWaitTest.onlyACompletedSwitchoverLiftsTheDeadline`. `writeAfterASwitchoverWaitsForTwoHolders` had changed the term without the drain that starts every switchover, and now has it.
