# A node served uncommitted log events while it installed a snapshot

Status: fixed

**Found by** an independent tester (a model), by reading. It was shown with replicas in one process, and not seen in a stream of real nodes.

**Symptom.** A deposed coordinator that needed a snapshot returned the uncommitted end of its log to a replication slot, a peer's slot
or the archiver, as if it were committed.

**Cause.** `LogHold` serves the log up to the applied LSN. A snapshot raises that LSN first, and the log writer discards the old log one sync later.

**Fix.** The log is marked from before the installation until its reset, and `LogHold` returns nothing meanwhile.

**Cost.** A slot's reader asks its peers during that time.

**Test.** `LocalReplicaTest.readerGetsNoUncommittedEventWhileASnapshotReplacesTheLog`.
