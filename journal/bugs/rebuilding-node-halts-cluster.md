# A rebuilding node took over alone, and halted every intact node

Status: fixed

**Found by** an independent tester (a model), with `rebuilding_node_halts_cluster.py`.

**Symptom.** Node 1 of a grown cluster was copying the log to a new disk when the coordinator died. It took over and served a prefix of the
database. The other nodes halted, since two nodes coordinated one term.

**Cause.** Its partial log ended in a configuration with one voter and four learners.

**Fix** and **Cost.** Those of [the election with one vote](rebuilding-node-elects-itself.md).

**Test.** `GrownClusterTest.partlyCopiedLogElectsNoOne`; `SimulationTest.clustersThatGrewFromOneVoterKeepSafetyAndLiveness` interleaves learners
and promotions, and fails the coordinator during the copy.

**The script** no longer reaches a verdict, since [a promotion](../evidence-before-growth.md) is refused under a `--cluster` of one node. An independent tester (a model) restarted node 1 before the growth, and it passed.
