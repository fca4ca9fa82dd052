# A voter that could not stand did not name the nodes that it awaited

Status: fixed

**Found by** an independent tester (a model), with `health_omits_awaited_former_members.py`.

**Symptom.** Three voters lost power, and one had a damaged log. They [waited for two former members](damaged-log-after-reboot-forgets-voters.md) that no node's `/health` named.

**Cause.** Only a candidate reported its missing witnesses. A node with an empty disk, or with rows ahead of its cut log, stays a follower, and withholds its vote.

**Fix.** A follower without a coordinator reports them too.

**Cost.** None. Only the text of the status changes.

**Test.** `RecoveryTest.voterThatCannotStandNamesTheNodesThatItAwaits`.
