# The archiver joined the histories of two restores with one cluster ID

Status: fixed

**Found by** an independent tester (a model), with `repeated_restore_splices_archive.py`.

**Symptom.** A restore was repeated with the same `--cluster-id`. The archiver appended the second cluster's log to the first
one's, and `verify --archive` passed.

**Cause.** The term derives from the cluster ID, and the archiver compared only the term of its last event.

**Fix.** It compares the contents of its last event, and of its last commit with a time, which differs in microseconds between any
two histories. The same mistake was between a backup and an archive, so `LogArchive.checkHistory` compares the archiver's position
record in the backup with the one in the log, for `restore`, `verify` and `prune`. The restore itself cannot refuse: it runs
offline, and a second run with an ID is indistinguishable from the next machine's first. [A later fix](repeated-restore-reuses-transaction-ids.md) gives such a cluster
other transaction IDs.

**Cost.** The archiver reads its last file, at most 64 MiB, at each connection. Not measured.

**Test.** `PointInTimeRecoveryIT.refusesAnotherHistoryWithTheSameClusterIdAndTerm`,
`LogArchiveTest.refusesABackupOfAnotherHistoryWithTheSameTerm`.
