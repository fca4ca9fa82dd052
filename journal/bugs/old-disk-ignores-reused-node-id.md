# Old disks ignored new voters that reused the IDs of removed nodes

Status: fixed

**Found by** a developer (a model), in the simulator, from a lead that `Recovery.recordEvidence` counts removed nodes as witnesses.

**Symptom.** A cluster shrank to voters 1 to 3, and grew to five again with empty nodes 4 and 5 while node 3 was down. Nodes 1 and 2 got disk
images of the small cluster, without a reboot, and their `--cluster` listed only 1 to 3. Cut off from 4 and 5, the three elected a coordinator and lost commits.
Five real processes, with 4 and 5 stopped, lost an acknowledged row too; with the fix they waited for those nodes and kept it.

**Cause.** The opposite of the lead: a further witness only adds a condition to an election. `DurableState.recordUnknownNodes` took a node in a
high-water mark or a message for evidence only if the own crash vector lacked its ID. That vector keeps the IDs of removed nodes.

**Fix.** A later incarnation is evidence too. A node that starts with an empty data directory, as a new member must, always has one.

**Cost.** Below five voters, an election without a proven majority also waits for a removed node whose restart one voter has seen and another has
missed. `/health` names it. No format changes.

**Test.** `ShrunkClusterTest.oldDisksWaitForNewVotersThatReuseRemovedIds`. The class's other tests, on removed nodes that run or are down, pass with either rule.
