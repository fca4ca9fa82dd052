# An empty disk ignored its high-water mark in an election

Status: fixed

**Found by** an independent tester (a model), with `empty_disk_ignores_its_mark.py`.

**Symptom.** A cluster grew from three voters to five while node 3 was down, and kept its `--cluster`. Node 1 got an empty disk without a reboot, and node 2 rebooted with a
disk from before the growth. With nodes 4 and 5 down, the three elected a coordinator that lacked an acknowledged row.

**Cause.** Node 1's mark still names the new voters, so [the limit of two reboots](old-disks-without-evidence.md) does not apply. But a mark is found by its cluster ID,
which an empty disk learned only after the election.

**Fix.** A node without a cluster ID reads the mark by the ID in a peer's `RecoveryReply`, which it needs before it votes. Finding the mark by its directory was
rejected: a new cluster at the paths of a deleted, larger one could wait for that one's nodes.

That alone still lost commits in the simulator if the old disk already had the new voters' incarnations. So `Witnesses` also makes an empty disk await the nodes of its
crash vector, if the candidate has three or four voters and a log that ranks below the mark's end. No format changes.

The simulator had missed the bug because it gave a wiped disk its mark at startup. It now withholds the mark, as the server does.

**Cost.** An empty disk can now wait for former members, as an old disk does. That takes three or four voters with no proven majority, and a replaced disk that had
synced events which the candidate lacks. Three voters may miss one former member. `quorate recover --trust-disk` on a majority ends the wait.

**Test.** `GrownClusterTest.emptyDiskWaitsForTheVotersInItsMark` and `emptyDiskWaitsForVotersWhoseIncarnationsTheOldDiskHas` fail without the fix.
`MetadataStoreTest.emptyDiskFindsItsMarkByTheClusterIdOfAPeer` replaces an expected failure that assumed a lookup by directory.
