# A streamed locking query might send rows of two snapshots

Status: refuted

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** None was reproduced. The lead was that a serializable `FOR UPDATE` of over 8 MB could send a newer row
before its 40001.

**Cause.** Locking a newer row moves the snapshot and marks the attempt stale, and `forbidRerun` checks that before each
chunk is sent.

**Fix.** None is needed.

**Cost.** None.

**Test.** `StreamedLockingReadTest`, with a changed subquery result, an inserted row, and a row that comes to match.
