# A restart of the coordinator discarded the daily comparison

Status: fixed

**Found by** an independent tester (a model), with `restart_skips_daily_comparison.py`.

**Symptom.** The followers finished their scans, but no node compared them or logged a result.

**Cause.** Only the process that had requested a comparison collected it.

**Fix.** Each node collects the checksums once its own scan has ended. The coordinator reports if it has a checksum, and otherwise
the first member that has one. Repeating the scan instead would never finish at 2 TB with a restart each day.

**Cost.** Each node asks each other one, about once for each comparison.

**Test.** `VerifierTest.followerReportsAComparisonThatTheCoordinatorHasLost`.

**The script** no longer reaches a verdict, since the scan of its compressible rows ends before the restart. An independent tester (a model) gave it incompressible rows, and it passed.
