# The scattered seconds of slow writes

- Area: Sessions and clients
- Decision: An idle loop of the load generator runs a sibling that is late, and loops read resident files from a third of the block cache
- Measured: With 34,000 connections and 12,000 writes a second, the write p99 from 87 to 16 ms. The stalls were the generator's, not the server's

## Problem

The [whole load](whole-load.md#the-second-round-at-full-size) had a p99 of 43 ms against a goal of 25. Most seconds had 15 to 20 ms, and scattered ones 50 to 270.
Reads had 14.5 ms, from which that entry concluded that the clients were not the cause, and it suspected the coordinator's polling. **Both were wrong.**

## How it was found

A patched client recorded each round trip of every transaction over 22 ms, and of 1% of all. Beside it ran the GC and safepoint logs of all seven processes, and five samples a second of each thread's
`schedstat`, the disk's counters, page faults, huge pages, retransmissions and steal. `perf` recorded the scheduler's events for 4 s, and all cores at 997 Hz for 20 s.

1. A slow write was not slow in one phase. Of a mean of 113 ms, the statements that only reach the session's node took 75, the first statement 19, the commit 13, and the late start 6.
2. In most bursts, **the slow round trips were spread evenly over the four nodes, and all belonged to one client process**: for example 739 of 739 in 50 ms.
3. In those bursts, one of that process's four [loops](load-generator.md) ran without a pause, or two shared a core at 50% each, for 200 ms and more. Five to eight cores were idle.

A loop had a fixed eighth of the connections and was 55 to 65% busy. One that shares a core with another busy thread falls behind, and then never sleeps. The kernel chooses a core when a thread wakes, so it stays there.
A read passes through the backlog once, and a write nine times, which is why the reads looked innocent. The nodes' loops do not have this fault: their threads already poll each other's loops.
The loops came with the second round, which is the one in which the tail grew.

The disk's mean write took 0.1 to 0.3 ms in nearly all seconds, and there was no allocation stall. Slow seconds occurred with and without compaction, flushes, discards and the batch.
A collection in a client made a burst more likely.

## Options

One warm cluster with 32 million shipments on a quiet 32-core host without steal, with the command of [performance](../docs/performance.md#34000-connections). Switches changed the variant every 3 s, in random order, ten times each.
Each variant after the first has stealing. All have shuffled arrivals, which are described below.

| Variant | p50, p90, p99 in ms | Writes over 25 ms, %: all, worst window | Cores |
|---|---|---|---|
| Each loop by itself | 9.0, 16.8, **276.6** | 7.84, 14.0 | 22.2 |
| **An idle loop runs one that has not polled for 0.5 ms** | 8.6, 11.6, **16.8** | 0.11, 0.4 | 22.3 |
| The nodes' collector, compiler, row writer and flushes under `SCHED_IDLE` | 8.5, 11.5, 18.1 | 0.37, 2.4 | 22.6 |
| The clients' collector and compiler too | 8.5, 11.4, 18.0 | 0.32, 1.3 | 22.6 |
| The nodes' loops pause for 150 µs instead of 400 | 8.0, 10.6, 16.8 | 0.26, 1.0 | 22.2 |
| [Groups](protocol-groups.md) spaced by at most 0.5 ms instead of 2 | 8.5, 11.4, 17.6 | 0.23, 1.3 | 22.4 |
| The nodes' `SCHED_IDLE`, pause and spacing together | 7.9, 10.7, 19.7 | 0.76, 4.3 | 22.8 |
| Five polling threads on every node | 9.1, 12.2, 17.6 | 0.22, 1.0 | 22.2 |

No change to the server's scheduling lowered the p99, so none was kept. Time slices of 0.1 and 0.5 ms for the protocol's threads and the loops gained nothing either, on another host.

**Shuffled arrivals were a wrong guess.** A client takes its next arrival when it finishes, 2.3 s ahead. So the clients of a stalled loop take consecutive arrivals, and the burst repeats one period later, which
the traces did show. Handing out each block of arrivals in random order was meant to end that. It gained nothing, and was removed. These are two windows of 9 s each:

| | Arrivals in order | Shuffled |
|---|---|---|
| Each loop by itself | **87.3** ms, and 2.1 and 2.6% over 25 ms (the old generator) | 276.6, from the table above |
| With stealing | **15.9** ms, and 0.1 and 0.0% (the new one) | 15.5 |

**The workload and what is timed are unchanged**: the arrivals, connections, driver, statements and number of threads are the same, and a latency still runs from the arrival to the reply.
Only the thread that runs a client can differ. Figures that were measured with `--loops` before this change overstate the tail.

## Where the time goes

Each phase has its own percentiles, in ms, so a column does not add up. They are of a dispatch, over all variants above, including those without stealing.

| Phase | p50 | p90 | p99 | Waits for |
|---|---|---|---|---|
| From the arrival to the first request | 0.3 | 0.6 | 2.8 | The client's timer and loop |
| The first statement | 1.6 | 3.2 | 9.2 | A quorum's confirmation of the snapshot, and the applier. The reads' group is spaced too |
| The insert with an identity | 1.0 | 1.7 | 4.6 | A value from the coordinator |
| Each of six more statements | 0.5 | 1.0 | 2.5 | The pauses of the node's loop and of the client's |
| The commit | 2.6 | 3.7 | 6.7 | Forwarding, the replay, the group, and a majority's sync |
| The transaction | 8.9 | 12.1 | 29.4 | |

The load takes 22.3 cores, or 1.9 ms of CPU for each write with its share of the reads: 11.7 cores in the nodes' loops, 4.3 in the clients', and 0 to 2 in compaction.

## A second comparison, and stores near the block cache's size

Another quiet host had 20 million shipments, the arrivals in order, and six windows of 5 s for each variant.

| Variant | p50, p90, p99 in ms | Writes over 25 ms, %: all, worst window | Cores |
|---|---|---|---|
| Each loop by itself | 10.2, 18.0, **79.1** | 5.44, 15.5 | 21.4 |
| With stealing | 9.4, 13.4, **21.9** | 0.54, 1.7 | 21.5 |
| And reads of resident files on the loops | 8.9, 12.9, 20.3 | 0.53, 1.0 | **20.7** |

In 75 s with stealing alone afterwards, 0.05% of the writes took over 25 ms. Each of their bursts belonged to one node. The largest coincided with that node's collection, and five of fourteen with the batch.

The last row is a fault of the server. Loops [read resident files](row-store-layout.md) only in a store whose files exceeded the block cache, but that cache holds blocks uncompressed. Files of 2.4 GB overflowed one of 3.6 GB,
so workers took 11% of a follower, to repeat reads that had failed on a loop. The check now starts at a third of the cache. It saves CPU, and the difference in p99 is within the noise. 110 million shipments are not affected.
The cost is that such a store's loops, too, can wait for a hung disk after an eviction.

The first version asked RocksDB for the uncompressed size (`rocksdb.aggregated-table-properties`). That reads the files, and took 2% of a lightly loaded node. It was replaced by the assumed ratio.

## On a slower, shared host

One run of 5e5a0c2b with 12 million shipments, 0.4% steal, and up to four cores of compilers beside it: `STEADY_SECONDS=160 benchmarks/freight.sh steady kill pause kill-follower pause-follower`, with the usual variables.
Before this change and the server's others of that commit, this host had a p99 of over 100 ms in most seconds, with 20 million shipments. No transaction failed, every acknowledged one was stored, and the invariants held.

| Trial | Result |
|---|---|
| Steady | 12,004 writes a second; p50, p99 and p99.9 of 10.4, **24.75** and 49.8 ms; 20.4 cores |
| Kill of the coordinator | Longest delay of a client 782 ms, write outage 60 ms |
| Its pause | 1,318 and 541 ms |
| Kill of a follower with 8,489 clients | **11,862 ms**, with about 47,000 refusals (53000). A second run, under a profiler, had 12,288 |
| Pause of a follower for 5 s, without a client timeout | 7,516 ms for its 11,342 clients, and 530 for the others |

## Ten minutes at full size

Three consecutive runs of 5e5a0c2b, with 110 million shipments on a quiet 32-core host, had a p99 of 19.8, 18.5 and 17.3 ms. [Performance](../docs/performance.md#34000-connections) has the table.
The earlier 43 ms came from the old generator, so this is a corrected measurement and not a gain of the server. An independent tester (a model) confirmed by reading that the workload and the timed interval are the same.

## What stands in the way

- **The margin is the host's idle cores.** With 7 to 9 idle, a second's p99 is 15 to 25 ms, and with 4 to 5 it is 35 to 110. Collections, drains, flushes and compilers each take one or two for a while.
- **A follower's kill is bound by the clients' CPU on one host.** They went from 4.5 cores to 11.3, and under 2 were idle. In the first 8 s, a client process spent 28% on logins (4.2 cores for both), 22% on collections and about 17% on compilation.
  Its heap of 5 GiB also had allocation stalls of up to 100 ms. The 3,000 retransmissions a second at that time were probably loss probes: all 3,893 of the second run were, and each was answered as a duplicate.
- A safepoint takes 1.4 ms on average on a saturated host, and up to 65, mostly to stop and resume threads that wait for a core.
