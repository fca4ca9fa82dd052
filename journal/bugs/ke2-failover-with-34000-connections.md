# A failover under 34,000 connections can delay a client for over 3 s

Status: open

**Found by** the developers (models): KE2.

**Symptom.** At 12,000 writes a second on a quiet host, 1 of 8 trials with the built-in driver took 3.6 s. With pgjdbc at 8,000
writes a second, three trials took 4.7, 5.5 and 6.5 s. These figures predate the latest fixes. With them, five nodes and
their clients on four cores of a busy host, at about four times the capacity, held a request for up to 34 s. Where it waited was not sampled.

Before the fixes, the built-in driver had these delays:

| Machines | Steal | Longest delay of a client in each trial, s |
|---|---|---|
| One host, with the default of six event loops | Up to 1% | 2.2, 2.2, 2.3, 2.3, 2.4, 2.5, 2.6, **3.6** |
| One host, with `-Dquorate.sqlThreads=14` | Under 1% | 2.5, 2.7, 2.96, **3.1, 3.2, 3.4, 3.7, 4.2** |
| The same | 9 to 36% | **3.9, 5.4, 8.7, 10.0, 24.2**, and one that was overloaded before the kill and did not recover under that load |

After them, five trials with each driver ran on d26067fc and five on 81ef3947, which has the same product code ([figures](../measurements-version-3.md#34000-connections)).
With the built-in driver, no node held a request for 3 s, and a client waited longer in two of ten. With pgjdbc, a node did in four of ten, and a client in all.

**Cause.** The dead node's sockets take 0.3 to 1.1 s to reset, and its clients then log in to nodes that have a backlog. The
queues' deadline started when a node began a request, so it omitted the time that the request is unread in a socket. A request also
passes several event loops, each of which can take a second for an iteration when it is far past its capacity.

**Fix.** In part: [one deadline for the queues](ke6-queue-timeouts-add-up.md), [also on a starved loop](kc5-failover-in-overload.md), and
[for row locks](failover-backlog-holds-row-waiters.md). The deadline now includes up to 1.5 s in the socket, and [an overload bounds the waits for rows](../overload.md), where the 34 s were spent. The benchmark now reports the nodes' part as `longest_node_wait_ms`.
Clients can [keep off the coordinator](../many-connections.md), which leaves the failure of a follower. [Earlier attempts](../reconnect-storm.md) were a warm-up, pacing, faster accepts and collector options.

**Cost.** None.

**Test.** `FailoverLockWaitTest.deadlineCountsFromTheArrivalInTheSocket`, and `benchmarks/connections.sh 6800 10000 7 kill`.
