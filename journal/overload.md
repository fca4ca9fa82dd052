# The queue of an overloaded cluster

- Area: Sessions and clients
- Decision: Slow clients keep their locks deferred, and a wait for rows has a deadline in an overload
- Measured: On a starved host, the longest request from 24-30 s to 3.0-3.4

## Problem

Past its capacity, every node held some request for 80 s or more, although each queue for the start of a transaction has a timeout.

It recurs with five nodes and 6,000 pgjdbc clients on four cores, which carry about 1,100 writes a second:
`CONNECTIONS=6000 WRITE_RATE=8000 SHIPMENTS=300000 MEMORY=6g benchmarks/freight.sh steady`. Samples of `quorate_activity` showed the chain.

1. The load generator gets its share of the cores and no more. Nearly all 6,000 transactions are open and idle, and a round trip takes 1 to 4 s.
   The [pacer](transaction-pacing.md) sees no backlog, since the queue is in the client.
2. A transaction that is idle for a second takes its deferred locks. It then holds a busy row for its remaining round trips. At READ COMMITTED, every transaction does.
3. The busiest rows get 2% of the transactions, and pass one in a few seconds. A wait for a row had no timeout, so it grew by a second each second:
   at READ COMMITTED, samples 5 s apart had longest waits of 11, 17 and 23 s. The admission gate does not count such waiters after 1.5 s.

## Options

| Option | Verdict |
|---|---|
| A window on the open transactions of a node, sized by the clients' response times | [Built later](transaction-window.md). A queue in the client costs nothing, while one on the node costs 1.4 keep-alive messages and a third of a refusal each second for each client. For these 6,000, that is an estimated 80% of the capacity |
| A timeout for every wait for a row | Rejected. Programs wait on purpose, and a queue behind one idle holder is no overload |
| **Locks stay deferred while many transactions fall idle together** | Chosen. 32 in 2 s on a node, for up to 10 s each |
| **A deadline of 2 s for rows, while 500 transactions are open, slow ones end, and their number does not fall** | Chosen. PostgreSQL rarely has that many connections, so its programs do not meet it |
| **The queues count a request's time in its socket** | Chosen, up to 1.5 s, so that a paused node still refuses nothing. It costs one `getsockopt` for each transaction that reaches the coordinator |
| A timeout of 1 s for the start, once a backlog has lasted 5 s | Removed. By the same estimate, earlier refusals cost more than the keep-alives that they save. [A later measurement](bugs/kx2-timeout-removed-on-an-estimate.md) agrees |

The load generator also took a 53000 at `COMMIT` for an uncertain commit, and reported it as unresolved when it gave up. Every 53000 precedes the commit record.

## Results

One run each of the command above, on a shared machine. The changes were not measured one by one. The deadline for rows was 1.5 s in every run here.

| Isolation | Build | Longest request of a node, s | Writes a second | Elections |
|---|---|---|---|---|
| Default | Before | 24-30 | 1,127 | 0 |
| | After | 3.0-3.4 | 1,085 | 0 |
| READ COMMITTED | Before | 24-27 | 751 | 1 |
| | After | 2.8-5.0 | 506 | 0 |

What remains over 2.5 s is probably the event loops' own iterations, which compete with the compilers for these four cores.
At READ COMMITTED, a refusal wastes the transaction's earlier statements, and its retry meets the same row. The election was a coordinator that heard no majority for 500 ms; its cause was not found.

On a quiet 32-core host with a million shipments and `CLIENT_NODES=avoid-coordinator`, one run each. The capacity is that of 1,200 connections in a closed loop.

| Isolation | Capacity | Offered to 34,000 connections | Committed | Longest request, s | Refusals a second | Elections |
|---|---|---|---|---|---|---|
| Default | 20,692 | 70,000 | 19,326, or 93% | 2.7 | Under 100 | 0 |
| READ COMMITTED, forwarded | 13,936 | 50,000 | 9,465, or 68% | 2.5 | About 3,000 | 0 |

The closed loop at READ COMMITTED had 491 refusals itself, so the deadline became 2 s. Batches starve in such an overload: none committed in the first row's 12 s, since
each must pass the row locks of transactions that take seconds.
