# A snapshot that caught up during a commit could later get a needless 40001

Status: fixed

**Found by** a developer (a model), from a failure of `ConcurrencyTest.showsReadersOnlyWholeTransfers`. On a busy host,
it failed in 3 of 250 runs of the previous release.

**Symptom**: A read-write transaction that had only read failed at a read.

**Cause**: `Snapshot.catchUpIfLagging` chose its new position, validated its reads, and only then asked for a view. If a
later commit had been applied meanwhile, no view fitted. Once the history was pruned, the snapshot had to advance, and
its reads no longer held.

**Fix**: It takes the view together with the position, before the validation.

**Cost**: None expected; not measured.

**Test**: `LostHistoryTest.readerThatCatchesUpDuringACommitKeepsItsSnapshot`.
