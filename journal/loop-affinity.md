# Pinning busy event loops

- Area: Sessions and clients
- Decision: While a node with one loop for each core is busy, pin each loop to a core and lower the priority of background threads
- Measured: With four cores a node, a closed loop went from 15,700-20,500 writes a second (p99 25-32 ms) to 18,200-21,500 (19-24 ms)

## Problem

With four cores for each node, the followers used 3.4 of them at their peak, and a fixed 20,000 writes a second had a p99 of over 50 ms. The profile was [flat](statement-path.md).
`/proc/PID/task/TID/schedstat` showed that the loops ran 500 µs for each write and waited 200 to 320 µs in run queues: the kernel often woke one loop on the core of another.

## Options

One warm cluster with a million shipments, and 256 pgjdbc clients on the followers in a closed loop. The variants took turns, in three windows of 2 s each, on a 32-core virtual machine with 3.9% steal.
Compaction already ran under `SCHED_IDLE`. Each row after the second is pinning with that one change.

| Variant | Thousand writes a second | p99, ms | The loops' wait for a core, µs a write |
|---|---|---|---|
| No pinning | 17.9, 15.7, 20.5 | 29, 32, 25 | 218, 322, 193 |
| Pinned from 45% utilization of the loops, which omits the coordinator | 16.7, 18.4, 20.5 | 28, 24, 23 | 146, 186, 147 |
| **The coordinator too** | 19.3, 17.9, 21.1 | 23, 25, 21 | 117, 178, 120 |
| **Nice 8 for the row writer, flushes, the collector, the compiler** and the workers | 20.3, 18.2, 21.5 | 20, 24, 19 | 89, 160, 98 |
| Time slices of 0.1 ms for the protocol thread, log writer and applier | 19.0, 17.8, 20.7 | 25, 26, 24 | 172, 207, 135 |
| Nice -10 for those three | 20.0, 20.5, 21.3 | 23, 23, 22 | 141, 181, 146 |
| `SCHED_BATCH` for the loops | 17.2, 19.7, 18.9 | 27, 24, 26 | 153, 189, 138 |
| Commit groups spaced by at most 1 ms | 17.1, 20.6, 19.1 | 27, 22, 24 | 171, 150, 150 |
| Not spaced | 17.9, 18.8, 18.2 | 26, 25, 25 | 185, 160, 172 |
| 4 replies to a flush batch instead of 16 | 16.5, 18.9, 17.9 | 27, 24, 25 | 196, 152, 173 |

The windows are short, and the ranges of throughput overlap; the gain is in the tail. With 320 clients on all five nodes, pinning gave 19.7 to 20.6 thousand (p99 27-30 ms), against 16.6 to 20.5 (27-41).
There, nice -10 raised the p99 to 33-38 ms, and it needs more privilege than the systemd unit grants, so it was not kept. The workers keep their priority, because they also run point statements that miss the cache.
G1 instead of ZGC made no clear difference.

The guest sees 32 cores under one cache. Whether a machine of only four stacks its loops as often was not measured.

## What pinning breaks

- **A new thread inherits the affinity and the nice value of its creator**, and the loops create the workers. The pinner lists the threads every 100 ms and resets the new ones.
- **`Runtime.availableProcessors()` returns 1 on a pinned thread.** `HelperThreads` counted the cores in a static initializer, which could have disabled parallel plans until a restart. It is now initialized first.
- **Nice values also count against other processes.** So nothing changes until the process itself uses 55% of its cores, which five nodes on shared cores do not. A process that may not restore a priority does not lower it.
- A CPU quota leaves more cores in the affinity mask than there are loops, so such a container is never pinned.

## The load generator's threads

On loopback, a server pays for waking its client: 8 to 19% of a loop's samples. With 256 pgbench clients, 12 threads gave 21,475 writes a second (p99 21.9 ms), and 5 gave 24,614 (19.5), in one run each.

## Remaining bottlenecks

[A later profile](prefix-cache.md#remaining-bottlenecks-ranked) ranks them. That entry also explains why compaction now gets the lower priority too.
