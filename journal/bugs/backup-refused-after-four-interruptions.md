# Four interrupted backups blocked the next for a minute

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** The repeated command got "4 backups are already running on this node".

**Cause.** A stream ended only by its timeout.

**Fix.** At the limit, the streams whose last session has ended are dropped. Ending each with its session was rejected, since another session may continue it.

**Cost.** None.

**Test.** `BackupIT.countsOnlyTheBackupsOfOpenSessions`.
