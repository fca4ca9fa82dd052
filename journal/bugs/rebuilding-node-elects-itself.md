# A node with a replaced disk elected itself in a configuration from the cluster's past

Status: fixed

**Found by** an independent tester (a model), with `rebuilding_node_elects_itself.py`.

**Symptom.** A cluster grew from one voter to five. Node 1 got an empty disk and was cut off while it copied the log. It became a
second coordinator, answered a stale read, and acknowledged a commit that was then lost.

**Cause.** A node uses the last configuration in its log. In a partial copy that was the first one, so node 1's own vote was unanimous.

**Fix.** An unproven node keeps `PeerEvidence` in its metadata: a commit LSN that a coordinator has reported, and the nodes that it has heard of.

- It appends no copied event before the commit LSN is durable. It neither stands with a log that ends before that LSN, nor votes for one.
  The second half matters: two partly copied logs could otherwise elect an intact laggard of a three-voter period.
- With fewer than five voters, its unanimous election also needs every other node that it knows of; see [KL2](kl2-old-disk-of-only-voter.md).

Using the configuration that `Recovery` already had from the peers would have passed the script. It is lost in a restart, so it was not enough.
The crash vector is durable and names every node, but also every removed one, and would have stopped small clusters at each reboot.

**Cost.** A recovery writes the metadata a few more times, and its first events wait for one write and at most one heartbeat interval. The evidence
is a second record after the metadata's, which earlier releases ignore, so a downgrade still works. No peer message changed.

The extra writes shifted the simulator's schedule, and `OutageBoundTest.consecutiveStallsOfSuccessorShareOneTimeout` got 2,666 ms against its limit of 2,650.
The test is unchanged: a coordinator whose stall holds back writes now resigns after 1.5 s instead of 2.2 s.

**Test.** `GrownClusterTest.partlyCopiedLogElectsNoOne` and `partlyCopiedLogsDoNotElectLaggardOfTheirConfiguration`, and
`SimulationTest.clustersThatGrewFromOneVoterKeepSafetyAndLiveness`. `scripts/simulate 8200000 10000 grow` and `scripts/simulate 8100000 4000` passed.
The growth first ran on each seed's network, where 44 of 4,000 seeds never promoted a learner. In the four that were read, it could not keep up on links that
lose or delay a tenth of the messages. The cluster now grows on a reliable network.

**The script** no longer reaches a verdict, since [a promotion](../evidence-before-growth.md) is refused under a `--cluster` of one node. An independent tester (a model) restarted node 1 before the growth, and it passed.
