# Three loops handled a failure for too long, or not long enough

Status: fixed

**Found by** a reader of the code (a model), as KL17.

**Symptom.** The archiver never exited with "cannot be continued" while a listed host was down. A name server outage would keep
sessions from a new coordinator. One failed read of `/proc/self/status` ended the trimming of native memory. The last two were
confirmed in the code, and not on running nodes.

**Cause.** `Archiver.chooseHost` retried after any failed host. `PeerEndpoint` resolved the host for every channel.
`NativeHeapTrimmer` caught the exception outside its loop.

**Fix.** The archiver exits once a majority of its hosts answer and lack the log, and names the others. `PeerResolver` keeps each
host's last address; only a control channel looks it up again, and keeps the old one if that fails. The trimmer trims when it
cannot read the size, and continues.

**Cost.** An archiver can exit although a host that is down still has the log; it continues if it is started once that host is
back.

**Test.** `PointInTimeRecoveryIT.keepsTheLogForAStoppedArchiverAndRestoresToATimeOrAnLsn`, `PeerResolverTest`,
`NativeHeapTrimmerTest`.
