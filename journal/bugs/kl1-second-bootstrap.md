# The first node of a grown cluster could create a second cluster

Status: fixed

**Found by** a reading of the code (a model), as lead KL1, and reproduced in the simulator, where the peers connect late. Real processes on one machine did not show it or KL2 in
three attempts each: their peers reached the node in time.

**Symptom.** Node 1 still had `--bootstrap` and only itself in `--cluster`. With an empty disk it created a new, empty cluster.

**Cause.** Its own vote was unanimous after 150 to 300 ms, unless the coordinator's heartbeats had begun by then and did not stop.

**Fix.** That of [KL2](kl2-old-disk-of-only-voter.md): it listens for a second, and any node that contacts it must agree. Peers reconnect every 100 ms.
If none reaches it in that second, its inputs are those of a first start, and it does what `--bootstrap` asks. The new cluster has another ID, so the two cannot mix.

**Cost.** As for KL2.

**Test.** `GrownClusterTest.wipedNodeThatListsOnlyItselfCreatesNoSecondCluster`.
