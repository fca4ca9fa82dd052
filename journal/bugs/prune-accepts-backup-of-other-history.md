# verify and prune accepted a backup of another history

Status: fixed

**Found by** an independent tester (a model), with `prune_accepts_backup_of_other_history.py`.

**Symptom.** After a cluster resumed from an old disk, `prune` deleted the only copy of some commits.

**Cause.** Only `restore` compared the term at the backup's LSN.

**Fix.** `LogArchive.checkHistory`, from [the repeated restore](repeated-restore-splices-archive.md), runs for all three commands.

**Cost.** They read one more archive file.

**Test.** `LogArchiveTest.refusesABackupOfAnotherHistoryWithTheSameTerm`.
