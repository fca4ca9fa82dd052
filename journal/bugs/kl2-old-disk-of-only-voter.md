# An old disk from the period with one voter elected itself

Status: fixed

**Found by** a reading of the code (a model), as lead KL2, and reproduced in the simulator.

**Symptom.** Node 1 of a grown cluster started with an image from before the growth, and became a second coordinator.

**Cause.** To node 1 this looks like the reboot of a cluster of one, which must elect alone.

**Fix.** It now uses every sign of other nodes: `--cluster`, the learners in its log, a newer high-water mark, and any message. Those nodes must
support its unanimous election too, and one with a better log refuses. With one or two voters it also listens for a second first.

The rule applies below five voters, where two lost disks and one new voter are a majority of the next configuration. Three voters may miss one such
node, since four tolerate only one lost disk.

Two cases [cannot be detected](old-disks-without-evidence.md). A rebooted node with an old disk and an obsolete `--cluster`, which no peer reaches in its first second, has exactly the inputs of a
cluster of one. And two rolled-back disks can elect an intact voter that has been cut off since their three-voter period, if neither has any sign of the new nodes, not even in `--cluster`.

**Cost.** A cluster of one or two voters starts about 0.8 s later at its bootstrap and after a reboot. Below five voters, a dead learner or a removed node that
is still in `--cluster` can make it wait after a power loss; `/health` names the node, and `quorate recover --trust-disk` ends the wait.

**Test.** `GrownClusterTest.oldDiskOfOnlyVoterElectsNoOne`, once for each sign.
