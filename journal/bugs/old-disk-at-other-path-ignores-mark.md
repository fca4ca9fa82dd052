# An old disk at another path discarded its high-water mark

Status: fixed

**Found by** an independent tester (a model), with `old_disk_at_other_path_ignores_mark.py`.

**Symptom.** A cluster grew from three voters to five while node 3 was down. Nodes 1 and 2 restarted, without a reboot, with `--data-dir` at copies from before the growth, and
elected a coordinator with node 3 that lacked an acknowledged row.

**Cause.** A mark that names another directory proves nothing, so it was deleted unread. It was the only evidence of the lost events and of the new voters. A mark that was
restored from a copy, or whose directory was gone, was deleted in the same way.

**Fix.** Such a mark reaches the state machine as `Startup.foreignMark`, which never proves a disk. If the log lacks the mark's end, the node records a loss of events and merges
the mark's crash vector. Otherwise it ignores the mark, so a moved directory waits for no further node. The file is replaced when the state machine first writes its mark, before
any message is sent. The file's name has the cluster ID, so no other cluster reads it. A restored node that has never run ignores it, since two restores can share a cluster ID.

**Cost.** An old disk at another path waits for the same nodes as one at the original path. No format changes. [Other ways to lose the mark](old-disk-erases-high-water-mark.md) were fixed later.

**Test.** `MetadataStoreTest` and `GrownClusterTest.oldDisksAtOtherPathsWaitForTheVotersInTheirMarks`. `ShrunkClusterTest.movedDisksAreUnprovenAndNeedNoRemovedNodes` bounds the cost.
