# `archive list --since` showed commits from before the archiver started

Status: fixed

**Found by** an independent tester (a model), with `archive_list_ignores_period_after_lookback.py`.

**Symptom.** `--since` with `--largest` listed only batches from before the archiver's first start, and omitted a later `DELETE`.

**Cause.** A new archive [begins earlier](new-archive-misses-running-backup.md), among commits that have no time. `CommitScanner` passed those for any period.

**Fix.** It omits them if the first commit with a time precedes the period.

**Cost.** The events before that commit are read once more. A period that includes it still lists them, since they may belong to it.

**Test.** `CommitScannerTest.omitsCommitsWithoutTimesIfTheFirstTimePrecedesThePeriod`.
