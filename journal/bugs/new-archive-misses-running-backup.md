# A new archive did not continue a backup that started with it

Status: fixed

**Found by** an independent tester (a model), with `new_archive_misses_running_backup.py`.

**Symptom.** `quorate backup` ran at once after the first start of `quorate archive run`. Both succeeded, but a restore failed with "the archive is incomplete".

**Cause.** A backup is recorded only at its end. Without one, the archive began at its source's current position, which could be later than the backup's checkpoint.

**Fix.** Such an archive begins up to 1,000,000 events earlier. Of a log that has been trimmed it takes at most the newer half: a log at its size limit
is trimmed despite the archive's hold, so an archive from its first event could end at once.

**Cost.** The first start copies that much more log, and `archive list` shows those commits, without times. A backup whose checkpoint is older still, and which is
unfinished when the archiver first starts, is not continued. `quorate verify --archive --backup` detects that.

**Test.** `PointInTimeRecoveryIT.newArchiveContinuesABackupThatIsStillRunning`.
