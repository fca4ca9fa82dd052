# Old disks ignored new voters whose incarnations they already had

Status: fixed

**Found by** an independent tester (a model), with `old_disk_knows_new_voter_incarnation.py`.

**Symptom.** Nodes 4 and 5 started beside three voters, and the disks of 1 and 2 were copied. The cluster grew to five while node 3 was down. Nodes 1 and 2 then got the
copies, without a reboot, and elected a coordinator with node 3 that lacked an acknowledged row. Removed nodes that were added again with their directories had the same effect.

**Cause.** The [previous rule](old-disk-ignores-reused-node-id.md) took a node in the high-water mark for a witness only if its incarnation had changed. A promotion changes none.

**Fix.** The rule no longer looks for signs of growth in the mark. A log that is shorter than the mark has lost events, which may have promoted any node. A candidate whose log
ranks at least as high as the mark's end would have had the vote of the intact node, and needs no further witness. For any other, every node in the crash vector is a witness.
That vector names every voter of a configuration that the node has held, since a promotion needs a running learner, and its event travels with the coordinator's vector.
The mark's vector is merged into the node's own, so a voter that lost its disk in an earlier configuration learns of the later voters too.

A running node that cuts its log at a damaged event had the same fault, which the simulator showed. It now follows the same rule.

An outright refusal of logs below the mark was considered. The mark's end may be an uncommitted event that no other node has, so three voters could have waited with every node up.

**Cost.** Below five voters, an election without a proven majority waits for former members if a voter has lost events that the candidate lacks too. The mark's end is kept
in memory only, so after a further restart of the unproven node that holds for any candidate. Three voters may still miss one node. `/health` names the nodes, and
`quorate recover --trust-disk` ends the wait. No format changes: the node's own ID in its evidence records the loss, and earlier releases ignore it.

A start still erased the mark before the first write of the metadata, which [was fixed later](old-disk-erases-high-water-mark.md).

**Test.** `GrownClusterTest.oldDisksWaitForVotersThatStartedBeforeTheImages` and `logCutAtADamagedEventWaitsForTheVotersThatItPromoted`, and
`ShrunkClusterTest.oldDisksWaitForReaddedVotersThatKeptTheirIncarnations`. `SimulationTest.twoLostDisksElectNoLaggardOfAnEarlierConfiguration` also runs 500 seeds of
`scripts/simulate FIRST COUNT reconfigure-running`, of which 8 failed without the fix. `ShrunkClusterTest.oldDiskElectsALogWithItsLostEventsWithoutTheRemovedNodes` bounds the cost.
