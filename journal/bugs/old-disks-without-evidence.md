# Old disks with no sign of the cluster's growth could elect a coordinator

Status: fixed

**Found by** the developers (models), as the remainder of [KL2](kl2-old-disk-of-only-voter.md) and of [its extension](laggard-of-a-later-configuration-elected.md).
An independent reviewer (a model) found that it had no test and no known issue. The simulator reproduces both cases; real processes were not tried.

**Symptom.** A cluster has grown to five voters, and `--cluster` was not updated. Its first node reboots with a disk from before the growth, no peer reaches it for a
second, and it becomes a second coordinator. Or two nodes reboot with disks from the period of three voters, reach only a node that has been down since then, and elect
it without the later commits. Both break the promise that commits survive the rollback of two disks.

A node whose high-water mark has been deleted is in the same state as a rebooted one. A kill during startup or a second restore
[no longer loses the mark](old-disk-erases-high-water-mark.md).

After a reboot, damage that cannot be told from a torn tail, or the deletion of the newest log segments, also makes a disk an old one with no sign of the loss.

**Cause.** Their disks, command lines and messages are exactly those of a cluster of one, or of three, after a power loss, which must elect a coordinator.

**Why no election rule helps.** Take a cluster of three at the moment when the images are copied, and two continuations.

- A: all three lose power and return. They must elect a coordinator, since every voter is back.
- B: node 3 stops, and nodes 4 and 5 join and commit. Nodes 1 and 2 reboot with the images, and node 3 returns, all cut off from 4 and 5. They must not elect one.

In B, everything that nodes 1 and 2 wrote after the copy is gone, and node 3 received nothing. Whatever the protocol records during the growth, the three have the same
disks, command lines and messages in A and B. Their clocks agree too if the outage in A is as long, and the partition can outlast any timeout. So they decide alike, and
one of the two promises breaks. The same holds for a cluster of one. Each way out changes a premise:

| Option | Result |
|---|---|
| Fewer than five unproven voters always wait for the operator | Tried in `Witnesses.permit`. Both tests below pass, but `ShrunkClusterTest.votersResumeAfterPowerLossWithoutTheRemovedNodes` and others fail: no small cluster resumes after a power loss |
| A promotion needs every voter, so that node 3 knows of it | Not tried. A dead voter could not be replaced, and the case of one voter remains |
| A durable copy of the members outside the data directory | Not tried. It needs a second configured volume or an outside service, and an image of the machine rolls a volume back too |

**Fix.** Continuation B is now refused: [the evidence must exist before the growth](../evidence-before-growth.md), on three disks or in `--cluster`.

**Test.** `GrowthRulesTest`, `GrowthIT`, and the simulator's mode `reconfigure-rebooted`.
