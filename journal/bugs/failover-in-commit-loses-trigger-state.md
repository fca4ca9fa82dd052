# A commit that succeeded through a failover lost what its deferred triggers did to the session

Status: fixed

**Found by** an independent tester (a model), with `failover_in_commit_loses_trigger_state.py`.

**Symptom.** A temporary table was empty, a setting was the old one, and `currval` gave an earlier row's ID. A `setval` in such a trigger
could also run twice.

**Cause.** The triggers ran in the commit's own request, and their effects on the session traveled only with its reply.

**Fix.** From cluster version 5 on, `DeferredWork` sends an intermediate reply with the session's state before an unrepeatable effect, and
after triggers that changed that state. The session repeats its commit request. A commit that is settled also resets the session's count of
crashes: the new test got 40001 for a statement that was in flight in the next failover.

**Cost.** One round trip, with the locks held, for a session on another node whose deferred trigger draws from a sequence or changes the
session. The coordinator also no longer commits ahead of the session's request while a deferred trigger is pending.

**Test.** `DeferredTriggerFailoverTest`, which fails the coordinator at every point of the commit, on three routes.

**The script** now ends without a verdict. It withholds the coordinator's replies and waits for the commit, which no longer happens
until the session has the triggers' state. The test above covers a commit that is logged and whose reply is lost.
