# Old disks with no sign of the cluster's growth can elect a coordinator

Status: open

**Found by** the developers (models), as the remainder of [KL2](kl2-old-disk-of-only-voter.md) and of [its extension](laggard-of-a-later-configuration-elected.md).
An independent reviewer (a model) found that it had no test and no known issue. The simulator reproduces both cases; real processes were not tried.

**Symptom.** A cluster has grown to five voters, and `--cluster` was not updated. Its first node reboots with a disk from before the growth, no peer reaches it for a
second, and it becomes a second coordinator. Or two nodes reboot with disks from the period of three voters, reach only a node that has been down since then, and elect
it without the later commits. Both break the promise that commits survive the rollback of two disks.

A node that has lost its high-water mark and its evidence in another way is in the same state as a rebooted one:

- It is killed during a start, after the erasure of the mark and before the first write of the metadata.
- It gets a second old disk before it is proven. It has no mark until then, and its evidence was on the replaced disk.
- The directory that its mark names is gone, and another node on the same machine starts first and deletes the mark as an orphan.

After a reboot, damage that cannot be told from a torn tail, or the deletion of the newest log segments, also makes a disk an old one with no sign of the loss.

**Cause.** Their disks, command lines and messages are exactly those of a cluster of one, or of three, after a power loss, which must elect a coordinator.

**Fix.** None is possible from those inputs, short of making every small cluster wait for the operator after each reboot. `Witnesses` uses every other sign of the
growth, so an updated `--cluster` prevents both cases. A cluster that has always had five voters is not affected.
The three other ways to lose the mark could be closed by keeping it as evidence until the node is proven. That needs a second kind of mark, and was not attempted.

**Cost.** None.

**Test.** `GrownClusterTest.oldDiskOfOnlyVoterElectsNoOneWithoutEvidence`, `oldDisksElectNoLaggardWithoutEvidence`, `oldDisksElectNoLaggardAfterAKillDuringStartup` and
`oldDisksElectNoLaggardAfterASecondRestore` are expected to fail. A deleted mark gives the inputs of the second test.
