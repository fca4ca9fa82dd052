# An old and an empty disk elected an intact laggard of their three-voter period

Status: fixed

**Found by** an independent tester (a model), with `laggard_elected_in_obsolete_configuration.py`, after [the first fix](kl2-old-disk-of-only-voter.md).

**Symptom.** Node 3 was down while the cluster grew to five. Node 1 then got an old disk and node 2 an empty one. They elected node 3 while nodes 4 and 5 were paused, and a commit was lost.

**Cause.** Only an unproven candidate asked the other nodes that it knew of. Node 3 was proven, and node 1 voted for it although it had heard better logs.

**Fix.** The voter applies the same rule: those nodes must have reported logs no better than the candidate's. Giving a proven candidate the nodes of its `--cluster` would have passed
the script, but a node that has been down since before the growth is likely to have the old list.

**Cost.** Below five voters, an obsolete `--cluster` on any rebooted voter can delay the election after a power loss, and not only one on the candidate.

**Test.** `GrownClusterTest.oldDiskDoesNotElectLaggardOfItsConfiguration`.
