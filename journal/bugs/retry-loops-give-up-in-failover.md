# The documented retry loops gave up on a failover's refusal

Status: fixed

**Found by** an independent tester (a model), with `retry_loops_give_up_in_failover.py` and two leads.

**Symptom.** After a failover under 1,400 clients, `RetryLoop.java` exited on 53000. `CREATE INDEX CONCURRENTLY` was refused with "no effect" after it
had committed an invalid index. In a slow takeover, a transaction that only read got 57P03.

**Cause.** The deadlines for [a backlog](failover-backlog-holds-row-waiters.md) and [a slow takeover](slow-takeover-holds-writes-and-logins.md)
applied to every statement, and the first used an SQLSTATE that no documented loop retries. The loops and the wrapper do handle 57P03.

**Fix.** The backlog's refusal is 40001, which the session's node recognizes and does not retry. A concurrent index build is exempt from it, and
a read in a transaction without writes from both deadlines.

**Cost.** Such a read waits up to 10 s for a takeover, even if a write is to follow. The JDBC wrapper retries an autocommit write after 40001, as does a
node of an earlier release, so those go on waiting for the row's holder. A forwarded query of over 16 KB is not yet known to be a read while it
waits for a worker, and can still be refused there.

**Test.** `FailoverLockWaitTest.writesInTheBacklogAreRefusedWithoutEffect` and `concurrentIndexBuildWaitsForTheHolder`, and
`SlowTakeoverTest.transactionThatOnlyReadsWaits`. No test has a read that waits for a worker in a backlog.
