# The priority of compaction

- Area: Storage
- Decision: Compaction threads run under `SCHED_IDLE`, unless that starves them
- Measured: With 34,000 connections, the median second's p99 from 46 to 37 ms

## Problem

Under the [whole load](many-connections.md), seconds with a compaction had the highest p99, although a quarter of the host was idle. Event loops that woke were queued behind a compaction thread.

## Options

One warm cluster with 10 million shipments, 34,000 connections and 12,000 writes a second had its threads' settings changed in turn every few seconds, on a 32-core host.

| Compaction threads | p99 of a second in ms: median, upper quartile |
|---|---|
| Default | 46, 68 |
| Nice 10 | No gain |
| Longer slices | No gain |
| **`SCHED_IDLE`** | 37, 61. The loops waited half as long in run queues |

The guess was that a nice value would do. It only divides a core that two threads already share. Under `SCHED_IDLE`, the kernel counts the core as idle when it places a thread that wakes.

A saturated host would starve such a thread, which may hold RocksDB's mutex. `CompactionPriority` therefore restores the normal policy for 10 s when a runnable thread gets under a fifth of a core.
That takes `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20, so a node without either never lowers the priority.
