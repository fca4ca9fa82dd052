# Writers of contended rows wait over 3 s on a busy host

Status: open

**Found by** the developers (models): KE5.

**Symptom.** Seed 336902652 had five waits of up to 4,367 ms at 15% steal. Starved runs had 3 to 18 s, even with no fault.

**Cause.** [A chain of lock holders](../longest-waits.md), to which a fault's delay can add. In a traced wait of 3.4 s on two cores, transactions
on those rows already took 1.3 s and deadlocked before the fault, and there was no election.

**Fix.** Row lock waits have a deadline only in [the backlog of a large failover](failover-backlog-holds-row-waiters.md). A deadline for all of them
would fail programs that wait on purpose, as PostgreSQL lets them; `lock_timeout` sets one.

**Cost.** None.

**Test.** `FailoverLockWaitTest.chainOfHoldersEndsWithinThreeSeconds`, expected to fail.
