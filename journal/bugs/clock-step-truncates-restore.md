# A brief clock step made restore --to-time omit later commits

Status: fixed

**Found by** an independent tester (a model), with `clock_step_truncates_restore.py`.

**Symptom.** The coordinator's clock was a day ahead for 3 s. A restore to any time in the next day stopped there, and exited with
0.

**Cause.** `RecoveryTarget` stopped at the first commit after the target, assuming that times increase. `archive list` had the
same assumption at both ends of its period.

**Fix.** `ClockStepCheck` reads the times of the rest of the archive. If one is at or before the target, and over 100 ms below an
earlier one, the restore fails and names the LSNs of both readings. Smaller inversions are normal, since a commit reads the clock
before it is ordered, and stopping at the first later time is exact for them. A real step back of under 100 ms looks the same; the
restore then stops where the clock first passed the target. A damaged file after the target is skipped, as before. A monotonic
commit clock was rejected: it would record wrong times for the whole day, and would not help existing archives. `archive list` now
filters instead of stopping.

**Cost.** `restore --to-time` and `archive list --until` read the archive to its end. A commit that stalls for 100 ms across the
target causes a needless refusal. Not measured.

**Test.** `RecoveryTargetTest.refusesATimeThatTheClockPassedTwice`, `CommitScannerTest.findsTheCommitsOfAPeriodAcrossClockSteps`.
