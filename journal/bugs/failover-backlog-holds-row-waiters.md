# A write in a failover's backlog waited over 3 s for a row lock

Status: fixed

**Found by** a developer (a model), with `benchmarks/connections.sh 1000 2500 7 kill` on eight cores.

**Symptom.** Nodes held requests for up to 3.8 s, and refused none. One lock wait took 3.3 s.

**Cause.** Only the queues before a transaction's start had a deadline. In the backlog, a holder keeps its rows for seconds, since its client's
round trips are slow too.

**Fix.** For 15 s after a failover that has delayed 1,000 transactions by 250 ms, a statement gets 40001 if it is waiting for a row lock,
for backpressure or for a worker 2.5 s after its arrival. At first it got 53000, on which [clients gave up](retry-loops-give-up-in-failover.md).

**Cost.** In that period a write can be refused where PostgreSQL would wait for the holder; the brief's three seconds take precedence. After
smaller failovers and at other times [the wait has no limit](ke5-contended-writers-on-busy-host.md), so that a program which waits for a lock on
purpose keeps working. A statement is checked once, so a long one that is computing at the deadline goes on.

**Test.** `FailoverLockWaitTest.writesInTheBacklogAreRefusedWithoutEffect`, and `FailoverBacklogTest`.
