# READ COMMITTED on the session's node

- Area: Transactions
- Decision: Run each statement on the session's node, and have the coordinator lock and validate it before the reply. Defer no lock
- Measured: From 15,900-16,300 ledger writes a second to 17,500-18,200, which is 80 to 91% of the default level's in the same run

## Problem

The coordinator ran every statement of a READ COMMITTED transaction, reads included, and logged an event for each write. Many frameworks
set that level. Their transactions must keep PostgreSQL's results, and must not get a 40001 that they do not retry.

## Options

| Option | Outcome |
|---|---|
| Defer locks to the commit, as at the default level | Rejected. `UPDATE 1` becomes false if another transaction deletes the row, which leaves only 40001 or a silently lost update |
| The same, with a guard that makes the first deleter of a table wait for the deferring transactions | Designed, not built. It prevents that 40001, but a race still moves 23505 or 23514 to `COMMIT`, and an `UPDATE` no longer excludes anyone. PostgreSQL can produce neither history |
| Lend row locks to a node | Not built: the ledger's rows are random, so each loan costs the request that it saves |
| **Execute locally, and validate under the locks before the reply** | Chosen |

PostgreSQL's results need the lock before the reply, so one request for each write is the minimum. What can leave the coordinator is the SQL, the row reads
and the queries that precede the first write.

## Design

Until the coordinator has the transaction, a query runs at a read index of its own, and is not recorded: nothing validates a READ COMMITTED read.

Any other statement runs on whatever the replica has applied, in a transaction of its own that has none of the earlier writes. Its access log is only a prediction. The coordinator
compares each value with its snapshot, then locks and compares again, and executes the SQL if anything differs. The reply has the barrier of an execution. The record keeps the step as if it had been
forwarded, so a failover is unchanged. Small validated writes wait for the commit record instead of getting an event each.

A log is discarded where READ COMMITTED would take other locks than it lists: an absent target, an absent parent, or a conflicting key. So is one with sequence or clock values, which must follow the locks.
A pipelined statement, and a session on the coordinator's own node, forward at once.

## Results

Four cores for each node on a quiet 32-core virtual machine, 300,000 shipments, and 384 pgjdbc connections with TLS to the followers, in a closed loop. Three alternating runs of 8 s.

| | Writes a second | p99, ms | Coordinator's cores | Followers' cores | Default level, same run |
|---|---|---|---|---|---|
| Forwarded | 16,146, 16,269, 15,865 | 218, 222, 212 | 3.5 | 12.2-12.4 | 19,858, 21,459, 20,578 |
| **Validated** | 17,988, 18,158, 17,518 | 81, 115, 118 | 3.2 | 13.9-14.0 | 22,494, 19,970, 19,669 |

The medians differ by 10%, and the worst run by 20%. The p99 is still two to three times the default's. The second row includes the [cheaper replay](statement-path.md); the parts were not measured apart, nor over a slow network.

## What went wrong

- **A node that may not wait never warms its caches.** A statement whose transaction holds locks must not wait for its node's disk, so a miss forwards it. The first version stopped there: after a restart, RocksDB was
  19% of the coordinator's loop, and the follower paid for a failed lookup too. A miss now also loads the row in the background, which left 0.7%.
- **A confirmation carries no transaction ID.** The coordinator picks the ID if the first request is a plain one, and reports it with the first write. With the default level's reply, a commit in doubt would have had no ID to settle, and
  would have been replayed. A validation has its own reply for that reason. This was found by reading.

## Hot rows on a shared host

With all 32 cores shared and 1,000 connections, READ COMMITTED reached 64% of the default. The guess was the hot rows alone: the busiest gets 1.2% of the writes, and its next holder waits
for the previous commit's sync and then for a client round trip. Switches were changed in one warm cluster. Each figure is one window of 5 s, so a tenth is noise.

| Writes a second | Blocking loops | [Polling loops](shared-loops.md#sharing-on-a-large-host) |
|---|---|---|
| Before | 9,397, with 4.8 cores of steal | 13,631 |
| **A commit that a lock holder awaits is shipped at once**, not with [the next group](protocol-groups.md) | 11,968 | 15,318 |
| No wait for the previous holder's commit: [wrong](bugs/write-after-lock-wait-misses-commit.md), and only an upper bound | 12,659 | 15,105 |
| The default level | 16,597 | 22,469 |

So little of the wait for the sync is left to gain. **The ratio is still 68 to 72%, and CPU bounds it at about 76%** when all cores are shared: a write takes 1,650 µs against 1,250.
The followers' loops take 790 against 600, and the coordinator's 210 against 90. That is the six further requests to the coordinator, each of which takes a lock before its reply.

## What is left

1. A hot row is held for its previous holder's commit and then for a client round trip. That makes the p99, which is over a second with 1,000 connections in a closed loop.
2. A write of a row that the transaction has already locked needs no request. That is one of the ledger's 14.
3. An insert that draws from a sequence, a scan, and a statement with a trigger or a routine still run on the coordinator.
