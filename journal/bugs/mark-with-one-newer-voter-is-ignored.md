# An empty disk ignored a mark that named one newer voter

Status: fixed

**Found by** an independent tester (a model): `mark_with_one_newer_voter_is_ignored.py`.

**Symptom.** Node 4 replaced node 3, node 1 stopped, and nodes 5 and 6 joined. Node 1 with an empty disk, node 2 with a rebooted old one, and node 3 then elected a coordinator without an acknowledged row.

**Cause.** `Witnesses.permit` let three voters miss a single witness, on the assumption that the cluster never had more than four nodes.

**Fix.** That exception does not apply if the node's mark shows events that the candidate lacks.

**Cost.** Such a node of three voters, with no proven majority, also waits for a single learner or former member, until it starts or the disks are trusted.

**Test.** `GrownClusterTest.emptyDiskWaitsForTheOnlyNewerVoterInItsMark`.
