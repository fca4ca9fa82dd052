# Schema changes wait over 3 s in failovers on a starved host

Status: open

**Found by** the developers (models): KE4.

**Symptom.** With three clusters on 32 cores, at a load average of up to 109, schema changes waited up to 4.7 s, and 11 of 12 runs
failed.

**Cause.** All DDL takes one lock. CPU starvation is likely, and the queue for long statements was [not
excluded](../longest-waits.md).

**Fix.** None.

**Cost.** None.

**Test.** `scripts/fault-test --clusters 3`. No test is marked as expected to fail: the bug needs a starved 32-core host, and does
not show in every run.
