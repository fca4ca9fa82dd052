# An empty disk ignores its high-water mark in an election

Status: open

**Found by** an independent tester (a model), with `empty_disk_ignores_its_mark.py`.

**Symptom.** A cluster grew from three voters to five while node 3 was down, and kept its `--cluster`. Node 1 got an empty disk without a reboot, and node 2 rebooted with a
disk from before the growth. With nodes 4 and 5 down, the three elected a coordinator that lacked an acknowledged row.

**Cause.** Node 1's mark still names the new voters, so [the limit of two reboots](old-disks-without-evidence.md) does not apply. But a mark is found by its cluster ID,
which an empty disk learns only after the election.

**Fix.** Not attempted. The state machine waits if it is given the mark, as `GrownClusterTest.emptyDiskWaitsForTheVotersInItsMark` shows. Finding the mark by its directory
is not enough: a new cluster at the paths of a deleted, larger one could wait for that one's nodes. The mark has to be found by the cluster ID of a peer, before the first
reply to it. Updating `--cluster` prevents the loss.

**Test.** `MetadataStoreTest.emptyDiskStartsWithTheMarkOfItsDirectoryAsEvidence` is expected to fail.
