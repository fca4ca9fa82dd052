# The CPU of a statement and of a replay

- Area: Sessions and clients
- Decision: Send the replies of one loop iteration together, and repeat an access log without a statement object. Keep the chain of futures
- Measured: 3 to 7% less CPU for a request from batched sends, and 21 KB to 16 KB allocated for a replay. Four cores a node carry about 20,000 ledger writes a second, as before

## Problem

The goal is 25,000 ledger writes a second within a p99 of 25 ms, with four cores for each node. A constant query cost 22 µs, where a bare socket server takes 8 to 14. The plan blamed
the chain of futures, the parsing of messages, and the coordinator's replay.

## Profile

async-profiler, with three nodes of one event loop each, and all sessions on one follower, with TLS. A write took 345 to 480 µs of that loop on a busy host, and 62 to 86 µs of the coordinator's.
Each sample counts for its innermost library.

| Percent of the loop | Follower | Coordinator |
|---|---|---|
| Kernel. Waking the client is 12 of the follower's 34 | 34 | 21 |
| Netty, without TLS | 15 | 18 |
| TLS | 8 | |
| Row store | 17 | 1 |
| SQL and transactions | 10 | 31 |
| Session, routing, backend and forwarding | 12 | 17 |
| Futures | 2 | 4 |
| Parsing and encoding of messages | 1 | 1 |
| Sampling the load, and the rest | 1 | 7 |

**The plan's guess was wrong.** Futures and parsing are 3% of a follower's loop, so a second, synchronous path could not have paid for its code. The profile is flat, and its hot spots are first touches of objects:
a request runs through the kernel, TLS, Netty, the engine and RocksDB, and little of that stays in a 1 MB cache.

## Changes

| Change | Gain |
|---|---|
| `FlushBatch` sends short replies after the ready sockets are handled | 3 to 7% of the follower's loop, in each of six windows. That was measured without its limit of 16 replies |
| Also running the statements in a stage of their own, after all receives | Between -2 and 3% more. Not kept: a cancel could pass the statement that had arrived before it |
| The first attempt at an answered step needs no `RunningStatement`, future or reply; no streams or boxed IDs in a replay | 21 KB to 16 KB allocated for each write. The coordinator's loops went from 70-73 µs to 64-66, together with the next three |
| One execution context for a statement instead of three, and no future for a reply that is ready | 44 KB to 40 KB allocated for each write, on the follower |
| The reads of a round share one wait for the applier | Not measured by itself |
| Loops that cannot share threads do not sample their load | 1% of a core. The first version also disabled the sharing that [many connections](many-connections.md) had just gained, and merged with it without a conflict |

Two builds on a busy host differ by 20% from run to run. The first two rows were therefore measured in one process, which changed its variant every 100 ms and counted the loop's CPU for each.

## The whole cluster

Four cores for each node on a quiet 32-core virtual machine, 300,000 shipments, and 384 pgjdbc connections with TLS to the followers. Three alternating runs of 8 s, without `FlushBatch`.

| | Closed loop: writes a second | p99, ms | 20,000 offered: p99, ms | Cores of the coordinator, and of the followers |
|---|---|---|---|---|
| Before | 19,858, 21,459, 20,578 | 38, 34, 36 | 250, 281, 603 | 2.5-2.7, 14.6-15.0 |
| After | 22,494, 19,970, 19,669 | 36, 40, 41 | 116, 56, 118 | 2.5-2.8, 14.7-15.1 |
| After, three loops instead of four | 20,197, 19,353, 19,077 | 37, 36, 39 | | 2.3-2.4, 14.3-14.6 |

The throughput did not change, and **the goal is missed**. The followers are the limit, at 560 µs of their loops and 170 µs of other threads for each write. The goal needs about 550 in all.

With all cores shared and 12,000 writes a second, three loops on each node took 10.7 to 11.0 cores, against 12.5 to 12.7 for six. Their p99 was 21.5 to 23.5 ms, against 18.7 to 20.7, so six stay.

## Not built

| Idea | Reason |
|---|---|
| Three internal round trips | A sequence value that comes with the first statement is not in the order of the `nextval` calls. A lock that is sent with the read round saves latency, but adds an execution to the followers, which are the limit |
| One access log for a transaction | A contended row fails one step of many transactions, and the merged log would then be undone and split again |
| Decode a step's SQL only on a mismatch | Decoding whole steps is about 4% of the coordinator's loop, which has cores to spare |
| Prune off the applier | It is a fifth of the applier, which takes 20 µs for a write. Another thread would save no CPU |
| Reusable buffers for each loop | Netty's allocator already reuses the last buffer of a thread |

## Remaining bottlenecks

1. Nine client round trips for each write, each with a receive, a send, a wake-up and two TLS records: 57% of a follower's loop. Only a client that pipelines avoids them.
2. The row store's reads, 17%.
3. The followers' other threads, 170 µs.
4. The coordinator has 1.5 idle cores. A share of the sessions, smaller than a follower's, would use them.
5. The session's own path, 15%. No single step of it has 1%.
