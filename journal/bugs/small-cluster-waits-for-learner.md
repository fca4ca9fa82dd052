# After a power loss, fewer than five voters wait for a learner or a former member

Status: open

**Found by** a developer (a model), as a cost of [the fix for old disks](kl2-old-disk-of-only-voter.md) and of [its extension](laggard-of-a-later-configuration-elected.md). The simulator reproduces it for a learner.

**Symptom.** All nodes lose power, and every voter returns. No coordinator is elected while a learner, or a removed node that `--cluster` still lists, is down. Five voters may miss any number of them.

**Cause.** `Witnesses` requires those nodes to confirm the candidate's log, since they could have become voters.

**Why it stays open.** Two promises conflict: an election once every voter is back, and no lost commit when a node returns with an old disk. A rebooted voter with a silent learner has the same disk, command line and messages as one whose disk is a copy from before that learner's promotion. An election in the second case loses commits, which `GrownClusterTest.oldDiskOfOnlyVoterElectsNoOne` forbids. A removed node in `--cluster` likewise looks like a voter that was added later. The brief's promise, durability, wins. `/health` names the nodes, and `quorate recover --trust-disk` ends the wait.

**Failed attempt.** With the learners left out of the witnesses, the test below passed. But `oldDiskOfOnlyVoterElectsNoOne` then elected two coordinators in one term, and `oldDiskDoesNotElectLaggardOfALaterConfiguration` lost commits. No record on the voter's disk can help, since a promotion's record is what the old copy lacks.

**Test.** `GrownClusterTest.onlyVoterResumesAfterPowerLossWithoutItsLearner` is expected to fail.
