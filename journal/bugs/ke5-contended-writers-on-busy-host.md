# Writers of contended rows wait over 3 s on a busy host

Status: open

**Found by** the developers (models): KE5.

**Symptom.** Seed 336902652 had five waits of up to 4,367 ms at 15% steal. Starved runs had 3 to 18 s, even with no fault.

**Cause.** [Probably](../longest-waits.md) a failover's delay plus a chain of lock holders. No deadline covers lock waits.

**Fix.** None.

**Cost.** None.

**Test.** `scripts/fault-test --seed 336902652`. No test is marked as expected to fail: the bug needs a busy host, and does not
show in every run.
