# Old disks with no sign of the cluster's growth can elect a coordinator

Status: open

**Found by** the developers (models), as the remainder of [KL2](kl2-old-disk-of-only-voter.md) and of [its extension](laggard-of-a-later-configuration-elected.md).
An independent reviewer (a model) found that it had no test and no known issue. The simulator reproduces both cases; real processes were not tried.

**Symptom.** A cluster has grown to five voters, and `--cluster` was not updated. Its first node reboots with a disk from before the growth, no peer reaches it for a
second, and it becomes a second coordinator. Or two nodes reboot with disks from the period of three voters, reach only a node that has been down since then, and elect
it without the later commits. Both break the promise that commits survive the rollback of two disks.

**Cause.** Their disks, command lines and messages are exactly those of a cluster of one, or of three, after a power loss, which must elect a coordinator.

**Fix.** None is possible from those inputs, short of making every small cluster wait for the operator after each reboot. `Witnesses` uses every other sign of the
growth, so an updated `--cluster` prevents both cases. A cluster that has always had five voters is not affected.

**Cost.** None.

**Test.** `GrownClusterTest.oldDiskOfOnlyVoterElectsNoOneWithoutEvidence` and `oldDisksElectNoLaggardWithoutEvidence` are expected to fail.
