# Keeping a follower's reads out of RocksDB

- Area: Storage
- Decision: Cache the rows under a scanned key prefix as one entry, update cached rows in place, and give appended rows an eighth of the cache
- Measured: RocksDB fell from 12% of a follower's event loops to 4%, and the follower's CPU by about 3%. With the other changes below, 25,000 writes a second had a p99 of 21 ms for 70 s

## Problem

The goal is about 25,500 ledger writes a second for five minutes, with four cores for each node. The data fits in memory, but a follower spent 50 µs of each write in RocksDB.

| Read | For each write | Cause |
|---|---|---|
| A row that is not in the row cache | About 0.4, by calculation | The cache was one FIFO. Each update and each new row took space, so an entry lasted a minute |
| The absent key of a new event | 0.5 | The cache holds only rows that exist |
| The tracking query's reverse scan | 0.25 | A seek in each level |

A lookup takes 1 to 2 µs in a microbenchmark, and about 30 in a node. On these machines a load that misses the 1 MB L2 cache costs 170 to 200 ns even in a 4 MB array, with or without huge pages.
**The cost of a write is mostly its number of such misses**, which explains the failures below. These reads also depend on the state of the LSM tree, since each compaction replaces the cached blocks.

## Design

- **`PrefixCache`** stores all rows under a prefix, up to 2 KB, as one entry of the row cache. It answers scans and absent keys. The applier merges each write into the entry, and
  the bucket's batch number keeps a reader from adding an older state, as it does for a row. Staged writes, ingested files and range deletions end the whole family, whose ID is in its entries' keys.
- **The store does not know the columns**, so it learns the prefix length from 4,096 scans. An integer's first byte gives its length, so a family is one table, one first byte and one length.
  The ledger's new shipments have longer IDs, and therefore cost the applier nothing.
- **A miss reads ahead** up to 64 rows. By calculation, scans alone would fill under half of a million prefixes in five minutes. A background load of the whole table was rejected on paper: the writes during its one snapshot would void 15% of its entries.
- **A family has a credit**, which hits raise, and which writes and read-ahead lower. It bounds the loss for tables that are mostly written, or whose prefixes are too large. A store that exceeds its block cache starts no family.
- **Updates in place, and separate logs for appended rows**, keep those entries from being evicted. Second-chance eviction was rejected on paper: its copies use the space that it saves.

## Results

A quiet 32-core virtual machine with four cores for each node, a million shipments, and pgbench. The builds ran side by side as followers of one cluster, each with its own clients, so they applied the same log.
The figures are µs of CPU for each of the follower's own writes. The three changes above were not separated, and they include a timer that all waits for the applier share, which had taken 1.5% of a follower's samples.

| Follower | Loops at 5,500 a second, four windows of 15 s | Loops, closed loop | Applier, closed loop | Its closed-loop rate |
|---|---|---|---|---|
| Before | 430, 431, 453, 454 | 375 | 22 | 6,871 |
| After | 422, 430, 427, 409 | 339 | 32 | 7,444 |
| And write buffers of up to 88 MiB | 418, 424, 419, 420 | 330 | 35 | 7,043 |
| After, with LZ4 for one more level and eight files in level 0 | 436, 410, 425, 429 | 346 | 33 | 7,396 |

The gain grows as the caches fill, and the applier takes back a third of it. The row cache's chunks then grew from 32 to 512 KiB, because their objects missed the processor's cache; that was not measured by itself.

With all of those settings on every node, and 384 clients of one pgbench on the followers, in this order:

| Load | Seconds | Writes a second | p50, p99 in ms |
|---|---|---|---|
| Closed loop | 6 | 29,025 | 11.6, 23.0 |
| Fixed rate | 70 | 25,003 | 8.5, 21.1 |
| The same, with groups spaced by up to 3.5 ms | 30 | 25,018 | 10.3, 22.0 |
| Closed loop, with 8 and with 5 threads of pgbench | 6 | 30,267; 31,013 | 11.1, 22.2; 10.9, 21.4 |

**Much of this is not the code.** The earlier closed loops had 256 clients and were bound by latency: 24,300 to 26,000 a second, with the followers 15% idle. The earlier build was not run alone with 384.

## Why a long run is slower than a short one

Compaction starts only after about a minute. A busy node leaves it too little under `SCHED_IDLE`, so it gets its normal policy back, and then takes 55% of a core from a pinned loop that cannot move.
In the fixed-rate run above, the last ten seconds had compactions and a p99 of 27 ms, against 19 to 21 before. So it now gets [the lower priority of other background threads](loop-affinity.md), until it has had no pause for two minutes.

**That change has no valid measurement here.** Its five-minute run at 25,500 a second met 13% steal, and committed 19,113 with a growing backlog. The invariants held.
With it, d07b0b8b then [held 23,410 for five minutes](../docs/performance.md#ledger-throughput) at a p99 of 19 ms, on a host without steal; the old priority was not run there.
Compaction took 0.17 cores of each follower there, and 0.3 to 0.4 while it ran.

The defaults are write buffers of up to 64 MiB and six files in level 0, between the old values and the measured ones. In `LedgerStoreBenchmark`, 88 MiB took the drain from 4.6 to 3.6 µs,
and LZ4 took compaction from 8.5 to 7.8, in one run each. LZ4 was not kept, since it would double a large store's fan-out in rows.

## What did not help

Each was one follower beside others with the default. The noise is about 2%.

| Change | Loops, µs for each write | Default |
|---|---|---|
| G1 with huge pages and compressed pointers | 388, 452, 385 | 397, 465, 407 |
| Netty without bounds and reference checks | 393, 461, 399 | The same |
| Netty's pooled allocator | 400, 456, 408 | The same |
| Less inlining and no loop unrolling, on a busy host | 303, 299, 335 | 276, 288, 326 |

G1 gains 2 to 5% in the loops, and its collector takes some of that back. **Spacing groups by 3.5 to 4 ms** saves a follower about 0.2 cores at a fixed rate, but costs 2 ms, and 3 to 7% of a closed loop with 320 clients.
Three times as many starts in an iteration, with flush batches of 64, changed nothing.

io_uring was not built. Its saving would be the system calls' entries and `epoll`'s bookkeeping, about 3% of the loops, and container runtimes often forbid it.
Statement handles in place of text would save about 3% of the coordinator's loops, and need a new peer format.

## Remaining bottlenecks, ranked

| Share of a follower's loops | Cost |
|---|---|
| 33% | Sends. On loopback they include the delivery and the client's wake-up |
| 15% | Netty's buffers, pipeline and task queue |
| 14% | Receives, and sleeping in `epoll_wait` |
| 14% | The session, routing and forwarding. An INSERT that draws from a sequence runs twice |
| 8% | The row store |

The other threads take 0.8 to 0.9 cores at 25,000 writes a second, and compaction comes on top. The coordinator takes 3.0 cores, or 120 µs a write, so with two cores it would stop near 17,000, whatever the number of learners.
