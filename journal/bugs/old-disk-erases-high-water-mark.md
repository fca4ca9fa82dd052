# A start erased the high-water mark before the disk was proven

Status: fixed

**Found by** the developers (models), as the remainder of [the rule for lost events](old-disk-knows-new-voter-incarnation.md).

**Symptom.** A cluster grew from three voters to five while node 3 was down. Nodes 1 and 2 got disks from before the growth, without a reboot. If they were killed
during that start, or restored again before they were proven, they elected a coordinator with node 3 that lacked commits. Real processes lost an acknowledged row after a
second restore, at the same or another path, and when node 3 started on the same machine while their directories were missing.

**Cause.** The mark was both the proof of a current disk and the only evidence outside the disk. Withdrawing the proof erased the evidence.

**Fix.** An unproven node keeps an unproven mark, which has the highest log end and crash vector of its previous mark and its disk. It proves nothing, and a log that
ranks below it has lost events. Only a proof lowers it. The three other deletions of the file follow the same rule:

- The mark of another directory is replaced by an atomic rename.
- An empty disk that learns its cluster ID turns the earlier disk's mark into an unproven one.
- Marks whose directories are missing are deleted only when there are more than 64.

Delaying the erasure until the metadata is durable would have covered the kill, but not the second restore.

**Cost.** An unproven mark has format version 2, which earlier releases ignore with a warning. A proven mark is unchanged. Up to 768 KiB of orphaned marks stay in
`/dev/shm`. A node that is restored twice waits for the same nodes as one that is restored once. [A reboot](old-disks-without-evidence.md) still erases the mark.

**Test.** In `GrownClusterTest`: `oldDisksElectNoLaggardAfterAKillDuringStartup`, `oldDisksElectNoLaggardAfterASecondRestore`,
`oldDisksAtOtherPathsElectNoLaggardAfterAKillDuringStartup` and `disksRestoredBetweenARebootAndTheProofElectNoLaggard`. `MetadataStoreTest` covers the file, and
`ShrunkClusterTest.restartsAfterPowerLossProveNothingAndNeedNoRemovedNodes` bounds the cost. With random kills, restores and moves temporarily added to
`scripts/simulate 92000000 4000 reconfigure-running`, 49 seeds failed without the fix, and none with it.
