# A rebooted node with a damaged or quarantined log ignored the newer voters

Status: fixed

**Found by** a review of the witness fixes (a model). The simulator reproduced both cases, and real processes the first.

**Symptom.** Node 2 rebooted with a disk from the period of three voters, node 3 had been down since then, and `--cluster` was not updated. With a rebooted node 1
they elected a coordinator without an acknowledged row, in two cases:

- Node 1 had cut its log at a damaged event, and knew of [only one newer voter](mark-with-one-newer-voter-is-ignored.md).
- Node 1 had lost its log with its quarantined rows, and node 2's disk [already had the new voters' incarnations](old-disk-beside-empty-disk-with-mark.md).

**Cause.** Both earlier fixes took only a high-water mark as evidence of a loss. A reboot erases the mark, but the metadata still shows the loss and names the voters.

**Fix.** `Witnesses` applies both rules to that evidence too. No format changes.

**Cost.** With three or four voters and no proven majority, such a node also waits for learners and former members, until they start or the disks are trusted.

**Test.** `GrownClusterTest.damagedLogWaitsForTheOnlyNewerVoterInItsMetadata`, `quarantinedLogWaitsForTheOnlyNewerVoterInItsMetadata` and `quarantinedLogWaitsForTheVotersInItsMetadata`.
