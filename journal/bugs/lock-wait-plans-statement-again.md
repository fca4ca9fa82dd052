# A contended READ COMMITTED update was planned again at each lock wait

Status: fixed

**Found by** an independent tester (a model), with pgbench. It was a regression from 04d644ad.

**Symptom.** An `UPDATE` of 4 of 11 hot rows under 32 clients gave 622, 1,167 and 547 transactions a second, against 1,524, 4,716 and 2,390 on 0346e225.
After a failover under 400 updates that waited for one row, 126 and 123 got the 40001 of a failover's backlog, against none.

**Cause.** A statement that has written [moves to a worker](lock-wait-undoes-statement.md) for a lock wait. It then counted as long, and got a custom plan while it held its first rows.
The first guess was the handover of the lock between threads.

**Fix.** Such a statement keeps its generic plan if that plan's last attempt was short. One node and pgbench on four cores of a loaded host,
builds alternating, six runs of 4 s from a cold start:

| Build | Transactions a second | Server CPU for each, µs, last three runs |
|---|---|---|
| Before the fix | 481; 755; 1,992; 3,052; 3,578; 3,821 | 715; 435; 458 |
| With it | 777; 2,002; 3,488; 5,336; 5,752; 6,591 | 303; 232; 171 |
| 0346e225 | 1,526; 2,176; 5,548; 5,786; 6,647; 6,123 | 180; 182; 180 |

One run of the failover with the fix had no 40001.

**Cost.** A statement that is usually short, waits early, and then proves long keeps its generic plan. The move to a worker remains, and with it one more attempt.
The tester also measured a function that updates a cold and a hot row under 400 clients at 1,293, 764 and 1,836 a second, against 2,474, 1,488 and 2,502. That was not measured again.

**Test.** `LockWaitVariantsTest.shortStatementIsNotPlannedAgainForALockWait`.
