# The scattered seconds of slow writes

- Area: Sessions and clients
- Decision: An idle loop of the load generator runs a sibling that is late
- Measured: With 34,000 connections and 12,000 writes a second, the write p99 from 87 to 16 ms. The stalls were the generator's, not the server's

## Problem

The [whole load](whole-load.md#the-second-round-at-full-size) had a p99 of 43 ms against a goal of 25. Most seconds had 15 to 20 ms, and scattered ones 50 to 270.
Reads had 14.5 ms, from which that entry concluded that the clients were not the cause, and it suspected the coordinator's polling. **Both were wrong.**

## How it was found

A patched client recorded each round trip of every transaction over 22 ms, and of 1% of all. Beside it ran the GC and safepoint logs of all seven processes, and five samples a second of each thread's
`schedstat`, the disk's counters, page faults, huge pages, retransmissions and steal. `perf` recorded the scheduler's events for 4 s, and all cores at 997 Hz for 20 s.

1. A slow write was not slow in one phase. Of a mean of 113 ms, the statements that only reach the session's node took 75, the first statement 19, the commit 13, and the late start 6.
2. In most bursts, **the slow round trips were spread evenly over the four nodes, and all belonged to one client process**: for example 740 of 740 in 50 ms.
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
