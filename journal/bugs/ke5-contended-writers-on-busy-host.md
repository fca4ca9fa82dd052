# Writers of contended rows wait over 3 s on a busy host

Status: fixed

**Found by** the developers (models): KE5.

**Symptom.** Seed 336902652 had five waits of up to 4,367 ms at 15% steal. Starved runs had 3 to 18 s, even with no fault.

**Cause.** [A chain of lock holders](../longest-waits.md), to which a fault's delay can add. In a traced wait of 3.4 s on two cores, transactions
on those rows already took 1.3 s and deadlocked before the fault, and there was no election.

**Fix.** For 15 s after a failover, a statement that is waiting for a second holder of a row after 2.5 s gets 40001. Row lock waits also have a deadline in
[the backlog of a large failover](failover-backlog-holds-row-waiters.md) and [in an overload](../overload.md). A deadline for all of them would fail programs that wait on purpose,
as PostgreSQL lets them, so a chain of a few slow holders with no fault still has none; `lock_timeout` sets one.

**Cost.** A program that queues behind slow holders on purpose can get 40001 in those 15 s.

**Test.** `FailoverLockWaitTest.chainOfHoldersEndsWithinThreeSeconds`.
