# A large write waited without end for the coordinator's hung row disk

Status: fixed

**Found by** a developer (a model), on real processes, while checking [another fix](large-commit-hides-hung-disk.md).

**Symptom.** Only the files of the coordinator's rows hung. In 2 of 4 runs, an `INSERT` of 15 MB had no reply in over 35 s, and there was no election. Small writes went on.

**Cause.** A large write waits for the row store's backlog before it logs, so that the applier does not. The log, the applier and the reads then all look healthy. A write that spills also waits in the syncs that open its scratch store.

**Fix.** During such a wait the coordinator syncs a file of the row store, and the wait of that sync counts as a blocked read. So does the opening of a scratch store.

**Failed attempts.** The first test used commits under 32 MiB, which blocked the applier and so passed without the fix. With larger ones it still hung after the first half of the fix, which showed the scratch store.

**Cost.** One sync of an unchanged file each 50 ms during that backpressure. If one takes 1.5 s, the coordinator resigns.

**Test.** `HungRowDiskIT`.
