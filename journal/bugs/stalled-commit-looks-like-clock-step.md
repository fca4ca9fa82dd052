# A commit that stalled for 100 ms looked like a step of the clock

Status: fixed

**Found by** an independent tester (a model), by reading [the check for clock steps](clock-step-truncates-restore.md).

**Symptom.** `restore --to-time` refused a time within such a stall as ambiguous.

**Cause.** A commit read the clock before it was validated and ordered, so later commits could precede it in the log.

**Fix.** The time is read again under the mutex that orders commits. The check keeps its tolerance, for the archives of earlier releases.

**Cost.** One read of the clock under that mutex, only while the log is archived; not measured.

**Test.** `CommitClockTest`.
