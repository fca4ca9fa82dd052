# The coordinator trimmed the log that a rebuilt node was about to read

Status: fixed

**Found by** an independent tester (a model), with `rebuild_restarts_after_log_trim.py`.

**Symptom.** About one rebuild in eight installed its snapshot, and then began a second one from nothing.

**Cause.** The end of a transfer released the snapshot's hold at once, and the follower's own hold began only with the next heartbeat.

**Fix.** The snapshot's hold lasts until that heartbeat.

**Cost.** None.

**Test.** `LogRetentionTest.holdOfASnapshotOutlastsItsTransfer`. Two of its five phases failed without the fix.
