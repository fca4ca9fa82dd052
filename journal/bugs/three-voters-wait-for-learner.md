# After a power loss, three voters wait for their learner

Status: open

**Found by** an independent reviewer (a model), as a regression since c8213dc3: KC3 and KX1.

**Symptom.** All nodes lost power and the three voters returned. They elected no one while their learner was down.

**Cause.** [The rules for growth](../evidence-before-growth.md) took the learner's addition as the only record of its promotion, so every learner had to be awaited.

**The attempt**, d96a7938, which was undone. A learner that is added at cluster version 5 has the role `LEARNER_WITHOUT_INTENT`. Three voters first log it as a `LEARNER`, and promote it or make it a spare once all
three have synced that. One of them keeps the intent through two rollbacks, and its log outranks any without it. So the role in the best log shows that those three have not promoted it.
The mark is on the learner without an intent, and not on the one with it, so that a log from version 4, whose learners are promoted without one, stays awaited.

The intent alone was not enough. Two voters can remove the third, and promote the learner with only their `--cluster` as evidence. If that lists the three and the learner, it is also the list of a
cluster that must resume. Such a promotion now refuses a list of four nodes that have all run, and an election misses a listed learner only with exactly that list.

| Build | Failed seeds of `reconfigure-rebooted` |
|---|---|
| The fix, with the raise to version 5 at a random time in a third of the seeds | 0 of 23,000 |
| No intent | 88 of 4,000 |
| Any listed learner may be missed | 1 of 4,000 |
| A list of four is accepted | 0 of 4,000; `GrowthRulesTest.twoOldDisksThatListTheLearnerDoNotElectTheRemovedVoter` fails |

**Rejected.** Missing any single node, as c8213dc3 did, and checking the evidence only before the fifth voter. It has no new format and refuses no promotion of a fourth voter. But two rollbacks
among four voters would lose commits, which 8459effd prevents. Returning a learner to the role, as when a spare is cleared: an uncommitted copy of that on a dead voter would hide a later promotion.

**Cost.** Three voters of which one is dead can no longer promote a learner that was added before its death. The voter must be rebuilt or removed first, unless the learner is a spare.
No design has both: that promotion and two rollbacks leave the three with the inputs of a power loss. A promotion takes one more commit.
Spares, learners from version 4, and two learners in `--cluster` are [still awaited](small-cluster-waits-for-learner.md).

**Why it was undone.** An independent tester (a model) lost an acknowledged commit with it, in 3 of 3 runs of `old_disks_ignore_learner_promoted_by_two.py`. Node 3 dies and is removed, and 1 and 2 promote
learner 4, which needs no intent. Then 1 and 2 reboot with older disks, 3 returns, and 4 is down. The rule took the present `--cluster` as proof of the one at the promotion, but a machine image or the removal of a placeholder changes it.
The simulator's 23,000 seeds had missed that, since its command lines never return to an earlier value.

**What another attempt needs.** The proof must be in the log: no promotion of a learner whose intent three voters have not synced. A cluster that has shrunk to two would then need a new node ID for its learner.

**Reviewed again, with no new code.** That rule would leave a cluster that has lost one of three voters unable to promote its learner, which is an ordinary fault, in order to shorten a wait that needs a power loss
and a dead learner, and that `quorate recover --trust-disk` ends. The simulator could not vouch for it either, until its command lines can return to earlier values.

**Test.** `GrownClusterTest.threeVotersResumeAfterPowerLossWithoutTheirLearner` is expected to fail. `GrowthRulesTest.twoOldDisksDoNotElectTheRemovedVoterWhileThePromotedLearnerIsDown` has the loss.
