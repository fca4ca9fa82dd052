# Scaling out with learners

- Area: Benchmarks
- Decision: Keep one log; compress it once for all followers, space the packets to a busy coordinator, and ingest a backlog
- Measured: Ten learners raise writes from 13,700 a second to 25,500 by medians, and to 40,700 at best. Apply from 150,000 to 246,000. The loss of a zone under 100,000 connections is not survived within 3 s

## Problem

The target is 100,000 ledger writes a second over 150,000 connections, on five voters and ten learners of 32 cores. In [their only trial](five-machines.md#after-local-execution),
learners added nothing, and nothing was profiled.

## Apply

`benchmarks/apply.sh` with 801,069 recorded transactions on a million shipments, on 8 cores. Three alternating runs, each with a final flush:

| Build | Transactions a second | Applier, µs each | Process, µs each |
|---|---|---|---|
| Before | 149,515; 170,014; 150,352 | 4.6-5.1 | 18-22 |
| Batches of 128 KiB, and a backlog is ingested | 245,941; 256,369; 232,794 | 3.4-3.7 | 17-18 |

- **Batches of 4 MiB missed the processor's cache** in each of their passes. On a busy host, 50 events to a batch took the applier from 8.7 µs to 4.1 by itself.
- **The row writer was next**, with one thread in the memtable's skip list. A full batch now counts as part of a [load](bulk-loads.md), whose buffers four threads write as table files.
  It was not timed by itself on a quiet host; on the busy one, the process's CPU fell from 22.7 µs to about 20.
- Parallel apply was not needed. A run lasts 3 s and leaves 120 MiB of compaction pending, so this is a rate for a catch-up, not a sustained one.

## One host

`benchmarks/learners.sh` on 32 cores: two for each of eleven nodes, and ten for the clients.

| Driver and build | Writes a second, 0 learners | 6 learners | Reads a second, 0 learners | 6 learners |
|---|---|---|---|---|
| pgjdbc, before the changes below | 12,189 | 17,063 | 53,016 | 142,896 |
| Built-in, after them | 12,068; 14,746; 13,951 | 14,899; 13,141; 14,325 | 66,815; 68,436; 68,351 | 127,216; 117,024; 122,833 |

The goal was half as many writes again, and twice the reads. Only the single pgjdbc round met the second, and none met the first.
The guess that the built-in driver would be the cheaper client was wrong. With learners, both of its workloads stop near 130,000 round trips a second, which points to its five event loops.
But the coordinator used 1.8 of its two cores too, against 1.1 in the pgjdbc round, and was not profiled. pgbench should be tried next.

## The questions for separate machines

One host cannot load the coordinator beyond about 20,000 writes a second, and its loopback hides the cost of sending the log to 14 nodes.

1. Does throughput keep rising with 0, 5 and 10 learners of 8 cores, to 50,000 writes a second over 100,000 connections? If not, which thread or link is the limit?
2. What does the loss of a zone cost at that load?
3. With 34,000 connections on five voters at 12,000 writes a second, do the clients of a killed node wait under 3 s when their logins have cores of their own?
4. In a second cluster: what do fewer request packets, a compressed log and a higher limit of active transactions each gain?

Both clusters had 15 servers, and eight or ten client machines, all of 8 cores. `benchmarks/machines.sh` ran a million shipments over TLS.
The network is a tunnel that takes 1.5 to 2 cores of each busy machine, with a round trip of at least 2 ms. **A quarter or more of the machines lost 25 to 55% of their time to steal**, and which ones did changed by the minute.

## Fan-out

The first cluster reached 28,000 writes a second. Its coordinator used 6.9 cores, sent 264 MB a second, and received a packet for each request.
The second switched the two changes every 10 s, in one closed-loop run of 8,400 clients:

| Variant | Writes a second | Coordinator sends, MB/s | Receives, packets a second |
|---|---|---|---|
| Neither | 27,300; 27,300; 28,100 | 230-236 | 47,000-50,000 |
| Requests spaced (`FlushSpacing`) | 29,200; 31,100; 28,800 | 251-270 | 38,000-42,000 |
| Log compressed (`AppendCompressor`) | 29,300; 29,700; 32,400 | 134-160 | 48,000-58,000 |
| Both | 30,700; 34,500; 33,200 | 147-151 | 39,000-43,000 |

- **Spacing** delays only a request that holds no lock, by at most 4 ms. It starts at a median request latency of 8 ms, so a cluster that meets a p99 of 25 ms should not see it.
  These runs had a threshold of 2 ms, far below their latency.
- **Compression** starts at eight members. For five, the saving in TLS is estimated to equal its cost. The ledger's manifests are padded, so real rows will gain less.
- **Relays were not built.** They would save more bytes, but a slow relay delays its zone's reads, and slow machines were the rule here.
- `History.findCommitAtOrAfter` walked the unapplied commits under a row's lock, for 3% of the coordinator's loops. It is now an array lookup.

## The curve

Closed loop, with 600 clients for each node but the coordinator. Three alternating runs of 9 s; all ten learners received the log in each.

| Learners with sessions | Writes a second | p99, ms |
|---|---|---|
| 0 | 11,960; 16,066; 13,747 | 426-598 |
| 5 | 23,210; 28,163; 15,741 | 519-1,006 |
| 10 | 40,679; 25,457; 19,323 | 674-1,054 |

The rate follows the coordinator's steal: 0.2, 2.1 and 2.0 cores in the last row's three runs. With little steal, the table above has 30,700 to 34,500.
The first cluster gave 15,830 with five voters alone, and 17,800 to 27,800 with 15 nodes, in runs whose options were not recorded.
At 32,000, the coordinator spent about 200 µs on a write: 72 in its loops, 60 in the network's tunnel and kernel, 20 in flush and compaction, 15 in the protocol, 13 in the collector, and the rest in apply and pruning.

## Faults

**The loss of the coordinator's zone** killed 5 of 15 nodes, under 100,000 connections and 20,000 offered writes a second. One trial each:

| Build | Limit of active transactions | Socket timeout | Elections | Longest wait of a client | Transactions given up |
|---|---|---|---|---|---|
| First cluster, pgjdbc | 4,096 | 10 s | 1 | 25 s | 50,314 |
| Second | 4,096 | 2 s | 6 | 37 s | 297,192 |
| Second | 24,576 | 2 s | 10, two of them before the kill | 40 s | 516,941 |

The first takeover came within 0.2 s of the closed connection. But the survivors then had to accept 33,000 logins beside the backlog, and the new coordinator had about 10,000 sessions of its own.
In the second cluster, coordinators were repeatedly silent for 500 ms, or heard no majority for as long; the cause was not profiled. Each timeout of a client added a login.
No client found an acknowledged transaction missing, and the second cluster's invariants held at the end. Its clients gave up on 15,772 uncertain commits, so the stored total could not be compared.

**A higher limit was the wrong guess.** The first trial had 26,940 transactions in the admission queue and 2.4 idle cores. With the higher limit, one takeover undid 10,528 transactions, and nothing recovered sooner.
The commit "Raise the limit of active transactions for each learner" has it.

**A kill of the coordinator**, with five voters, 34,000 pgjdbc connections on all of them, and 12,000 writes a second: the longest waits were 7.3 s with a socket timeout of 10 s, and 8.6 and 16.6 s with one of 1 s.
The last trial had a second election. Clients on their own machines therefore do not wait under 3 s here. The p99 was over 0.5 s before each kill, so four such machines have no capacity to spare.
At the kill of a follower, a few clients waited for their whole timeout of 10 s, probably for a lost reset.

## What is left, ranked

1. **Recovery from the loss of many sessions.** Logins and the backlog starve the new coordinator. Keep sessions off all voters, pace logins by the protocol thread's delay, and profile its silences.
2. **The coordinator's CPU.** 50,000 writes a second on 8 cores allows 150 µs each. A commit request has about 3 KB, with the text of each statement.
3. **The coordinator's collector**, which took a core while slow clients and batches held seconds of history.
4. **Fixed sizes.** The stamp tables take about 3% of the coordinator's loops. They and the cache of the log are unchanged. Six learners caught up on about 200,000 transactions in 1.6 to 1.8 s.

By extrapolation only, 140 µs without the tunnel allows 100,000 writes a second on 14 cores. The protocol thread, at 15 µs, would stop near 65,000 first.
