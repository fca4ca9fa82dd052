# Admission control and overload

- Area: Sessions and clients
- Decision: A high admission limit, lock grants by earliest waiter, and slower keep-alives
- Measured: In overload, from 1,980 writes a second to 4,430, with other changes

## Problem

34,000 TLS connections offered 12,000 writes a second on cold nodes. The cluster fell to 2,750 a second with a p99 of
44 s, and stayed there although the load was one that it carries over 256 connections. At most 4,096 read-write
transactions were admitted, and a further one waited 2 s for 53000. Idle transactions counted too, so 4,096 of them
stopped all writes.

Unless a section says otherwise, the figures here come from 18 cores of a virtual machine whose other cores ran at a
load average of 25 to 100. It carried only 4,000 writes a second from 256 JDBC clients with TLS, spread over the nodes,
and repeated runs differ by up to 40%. Commit 36e1d8f has the switches.

## What the profile showed

The guess was lock convoys: a global mutex for deadlock detection, and long walks through the history. Neither
was visible in the profile. The cores were busy with the cost of waiting:

| With 34,000 sessions behind a backlog | Share |
|---|---|
| Keep-alive messages, 4 a second for each session, in a follower's event loops | 44% |
| The same in the coordinator's | 23% |
| With keep-alives nearly off and a limit of 512: first statements, mostly refused, and their rollbacks, in the client | 53% |

That is a feedback loop. A cold start or a failover leaves every client waiting. Waiting then costs 136,000 TLS
messages and up to 17,000 refusals a second, every round trip slows down, and the hot rows, which are held across
a round trip, cap the throughput below the offered load.

## A lower limit makes it worse

34,000 connections in a closed loop, two passes over the settings, 2.5 s each.

| Admission | Lock grants | Keep-alive, ms | Writes a second |
|---|---|---|---|
| 4,096 | FIFO | 250 | 1,621 / 1,135 |
| 4,096 | FIFO | 600 | 3,415 / 1,353 |
| 4,096 | Earliest waiter | 600 | 3,389 / 4,184 |
| 1,024 | Earliest waiter | 600 | 555 / 2,736 |
| 256, not counting lock waiters | Earliest waiter | 600 | 219 / 1,544 |
| 256 | Earliest waiter | 250 | 288 / 622 |
| 256 | Earliest waiter | 600 | 568 / 982 |
| 256 | Earliest waiter | 5,000 | 1,981 / 876 |

This was the surprise. Admitted transactions share the event loops and the client's threads with everything that is
refused, so a small limit gives them a small share. A limit also caps distant clients: with a 5 ms delay after each
statement, 3,000 pgbench clients ran at 2,566 and 5,236 with a limit of 512, and at 7,950 and 9,846 with 4,096.

A controller that moves the limit until 30% of the open transactions wait for locks was built too. It adjusted only
while transactions queued, rose above the number of clients as they connected, and never came down, so its runs
measured nothing. It was not repaired: it can only choose one of the fixed limits above, and a lower one also makes
writers of quiet tables queue behind those of one hot row.

## The order of lock grants

With thousands admitted, a transaction that holds one busy row waits through the whole queue of another, and so the
first row is held for seconds. The textbook cure is the low limit that failed above. The alternative is to let such
a transaction skip the queue.

- **By the number of transactions that it blocks**, as MySQL does. Each grant would scan the queue, and a
  transaction that blocks no one can starve. Not built.
- **By the earliest wait, inherited (chosen).** A transaction is numbered at its first lock wait, and takes the lowest
  number of those that it blocks. Deadlock detection already visits exactly those blockers. No one starves, and a
  request passes only requests of its own mode, so reordering cannot create a deadlock. A queue of up to four stays
  FIFO, as in PostgreSQL.

| Writes a second, pgbench | Admission | FIFO | Earliest waiter |
|---|---|---|---|
| `HOT_PERCENT=100`, 5 ms after each statement, 1,500 clients | 4,096 | 1,292 / 1,676 / 1,394 | 1,631 / 1,858 / 1,819 |
| | 256, not counting lock waiters | 1,069 / 1,312 / 1,984 | 1,705 / 1,327 / 1,885 |
| | 256 | 1,718 / 1,659 / 1,838 | 1,686 / 1,543 / 1,605 |
| Default, 3,000 clients, one run | 4,096 | 10,511 | 15,137 |
| `HOT_PERCENT=100`, one run | 4,096 | 6,025 | 8,189 |
| Default, 5 ms, one run | 4,096 | 7,950 | 9,846 |

The first three rows ran on the busy cores, and the limit of 256 made pgbench abort 568 clients with 53000 during the
first pass. They show that the new order with the high limit reaches what FIFO reaches only with a limit tuned to the
workload. The last three rows are weak evidence: in the same sweeps, the broken controller, which also amounted to
4,096, gave FIFO 10,226, 7,111 and 8,456 against 8,256, 7,450 and 6,197.

Each granted wait also searched the whole queue for its own request, while it held the lock. That is now one comparison.

## Decision

| Change | Reason |
|---|---|
| The limit stays at 4,096 | The tables above |
| Long lock queues serve the earliest waiter and its blockers | The same |
| The keep-alive interval grows from 250 to 700 ms as 500 to 1,400 sessions of a node wait | It must stay under a socket timeout of 1 s, or clients would reconnect, which costs far more |
| A transaction waits 5 s for admission, not 2 | 34,000 waiting clients are refused at all only below 6,000 a second, not 15,000 |
| The benchmark client waits up to 1 s after 53000, not 20 ms | The error's hint always asked for a delay |
| A permit is a lease | See below |

**Leases.** While transactions queue, one that has been idle for 0.5 s, or in one statement for 4 s, loses its permit
and goes on without one. If no transaction ends at all, the shorter time applies to both. Opening 5,000 idle
transactions delayed one of them by 513 ms, and later writes took 8 to 23 ms. Before the last rule, 5,000 updates
behind one idle holder kept an unrelated write out for 4,074 ms. One lease from admission, with no renewal, would be
simpler, but it admits the limit once for each lease time whatever the capacity, and so never refuses.

## Result

17,000 TLS connections, a cold start at the full rate, one run each. The old behaviour is the switches' commit with its
defaults; the new build also has other work of the same hour, so not all of the gain belongs to these changes.

| Offered writes a second | Old | New |
|---|---|---|
| 2,800 | Backlog gone after 7 s | The same |
| 5,200, over the capacity | Peaks at 4,224, and decays to 1,980 in the last 10 of 39 s | Peaks at 6,335, and holds 4,430 |

These cores could not run the full job, and neither run shows a recovery that the old code would have missed.

**The reconnect storm.** A profile of logins put pgjdbc at about 8 ms of CPU for each: 28% in SCRAM's key derivation
and 45% in TLS. For 6,800 that is 54 s of CPU in the benchmark's two processes, beside the nodes. With 2,000 connections
and 400 writes a second, at a load average of 90 to 105, a kill caused one election and a write outage of 225 ms, but
the longest wait was 5,805 ms. With 17,000 connections, already overloaded, writes stopped for about 4 s, and a node
logged that the first candidate did not win.

## The full job on 32 cores

34,000 TLS connections over five nodes, 12,000 writes a second, with the two client processes on the same host. One run
each. All but the first raise the rate over 20 or 30 s, so that they show a steady state and not a cold start.

| Client | Event loops | Writes a second | p99 | Steal |
|---|---|---|---|---|
| One statement to a round trip, cold | 14 | 7,000-10,000 | Grows past 20 s | 3.9% |
| The same, warm | 14 | About 9,000 | Grows | 1% |
| With five carrier threads for each process | 5 | 12,000 for 7 s, then less | 90-190 ms, then grows | 0.4% |
| Also prepared at once, with no socket timeout and system pollers | 7 | About 11,500 | Grows | 0.6% |
| Pipelined | 14 | 12,000 | 50-110 ms | 1% |
| Pipelined, six carriers, `prepareThreshold=1` | 7 | 12,000 | 9-15 ms | 0% |
| The same | 14 | 12,000 | 14 ms | 0.2% |

The guess had been another defect in admission. It was the host: even 260 such connections take 25 of its cores at that
rate, with 8 for the client, 2.3 for each follower and 6 for the coordinator. With 34,000, the client takes 11, or 7 with
fewer carrier threads, which otherwise spend a sixth of their time waking each other. Each round trip then slows down until
the hottest row cannot keep up. With one statement to a round trip, p99 passes 25 ms at about 8,000 writes a second.

pgjdbc parses a statement again for its first five executions. A connection that runs a transaction every 2.3 s needs half
a minute to get past that, which is the whole run. After the last row but one, followers also learned to forward
[such pipelines at once](five-machines.md).

A kill in the fifth run gave a write outage of 175 ms and a longest wait of 11.9 s.

## What is left

- Under sustained overload the waiting is uneven. With 4,000 closed-loop clients the median was 173 ms and the p99 11 s,
  because transactions on the hottest rows do most of it. Serving a lock holder's next statement first would help
  only where the coordinator's loops are the queue; here it was in the clients and the followers.
- A waiting session still costs 1.4 keep-alive messages a second, even if its driver has no socket timeout.
