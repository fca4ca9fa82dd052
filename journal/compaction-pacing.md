# Pacing compaction

- Area: Storage
- Decision: In a store beyond its block cache, compactions take half a core unless a writer depends on them
- Measured: One node's compaction from 0.6-1.0 cores in a second to 0.3-0.7. The effect on the whole load's p99 was not measured by itself

## Problem

Under the [whole load](whole-load.md), the fifth of the seconds with the most compaction had 4.8 cores of it and a p99 of 31 ms, against 0.4 cores and 21 ms. A node needs 0.3 cores on average,
but uses a whole one or none, and all five get the same writes. [`SCHED_IDLE`](compaction-priority.md) does not hide that: five `SCHED_IDLE` processes that only compressed
raised the median p99 of a second from 59 to 76 ms, and from 55 to 107, in single windows on a slow host.

## Options

| Option | Outcome |
|---|---|
| Less write amplification | Not tried again. [The levels were tuned](row-store-layout.md#second-round-compaction) to 18 µs a write, and the random updates that cause the rest are the workload |
| RocksDB's self-tuning limiter | Not built. It moves by 5% in 100 periods, and knows neither CPU nor who waits |
| A limit on writes | Rejected. It delays flushes, for which an ingestion and the applier wait |
| A limit on reads of 16 MiB a second, or a sixtieth of the backlog | Built first. That was 0.3 to 0.6 cores for some compactions, and 0.8 to 1.0 for a long one, probably of index entries, which are a few bytes each |
| **A limit on reads, from the measured bytes for each second of CPU** | Chosen. The same test had 0.32 to 0.68 cores in each of 52 seconds |

The test was one node with `--memory 2g` and 5 million shipments, at 4,000 writes and three batches a second on four cores, once for each.

The limit grows by a core for each 4 GiB of backlog past 2 GiB. It is lifted for 10 s by a load, a staged commit, a writer that waits for the base level, twice the usual files in level 0,
the compaction of a dropped table, and 2 s without writes. A store that fits its cache has none: its compactions are short, and each file of level 0 costs its scans more.

A paced thread runs for little of each interval, which `CompactionPriority` would have taken for starvation. It now also requires that the thread was queued for as long as it ran.
