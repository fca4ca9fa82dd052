# Parallel queries

- Area: SQL
- Decision: Fork and join over batches of key ranges
- Measured: `count(*)` of 3 million rows from 470-583 ms to 82-94

## Problem

GROUP BY over three million rows was ten times slower than PostgreSQL, and a million-row NOT EXISTS 15 to 20 times.

**Roofline.** A million rows of 100 bytes are about 10 ms of memory bandwidth for one core. But RocksDB's `Next`
alone takes 116-249 ns a row, and with the key and value copied 193-300 ns ([short scans](short-scans.md)).
PostgreSQL counts three million rows in 66 ms, in parallel. So no work on decoding or
operators can close the gap on one thread; it takes about ten.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Threads prefetch rows, and one thread computes | Filters, joins and aggregates are half of the time |
| An exchange with queues, as in PostgreSQL | Producers run while the consumer writes or locks, which a transaction does not allow. A slow client parks them all, and order is lost |
| **Batches of key-range partitions, fork and join** | Chosen |

`Gather` opens its input once for each partition, on a copy of the frame. Threads fill buffers up to
`work_mem`; then they stop and the rows are returned in key order. Producers and the consumer do not overlap,
which is the price. In return:

- Order, float sums and the first error are those of a serial run, so the planner can put a `Gather` anywhere.
- It works in read-write transactions. Forks enter the transaction under its monitor, and only while its own thread waits or is a fork itself.
- No helper thread ever waits for a client.

Partitions come from bisecting the key range by RocksDB's size estimates, with no read. Aggregates are split
into two ordinary aggregations, with `avg` as a sum and a count, so no accumulator needed a merge method. A top-N sort is pushed
into each partition in the same way. Hash tables are built once, by the first partition that needs them.

## Results

Milliseconds for two runs on 18 cores, with 9 helpers. The tables have 1 and 3 million rows.

| Query | One thread, read-write | Parallel, read-write | Parallel, read-only |
|---|---|---|---|
| `count(*)` | 583, 470 | 82, 94 | 92, 87 |
| Join of five tables | 1,818, 1,008 | 898, 657 | 472, 452 |
| NOT EXISTS in key order | 2,803, 2,647 | 1,307, 1,482 | 270, 269 |
| Latest row of each group | 1,256, 906 | 218, 189 | 181, 247 |
| The ledger's `check.sql`, 200,000 shipments and a minute of writes | 4,524, 2,683 (read-only) | | 1,003, 840 |

Index probes scale badly in a read-write transaction, because each records its read under the monitor.

**Probes in key order.** A merge join was not built. Instead, after 32 ascending ranges `RangeReader` keeps one
iterator and steps to the next range, and `AdaptiveLookup` stays with the index while its keys ascend. That serves joins,
EXISTS and correlated subqueries alike. It was not timed by itself. With parallelism, the million-row NOT EXISTS went
from 3,355-3,774 ms on 14 busy cores to 192-198 on 18; PostgreSQL took 543-701.

**Hash table.** One array of hashes and entries in place of three, and no comparison of small integer keys, whose hash is exact.
Old and new alternating, in ms:

| Query | Old | New |
|---|---|---|
| Full join, 1M probes on one thread | 1,329, 773, 973 | 703, 637, 771 |
| 20,000 groups | 612, 377, 424 | 466, 416, 578 |
| EXCEPT | 1,118, 925, 1,028 | 1,455, 633, 990 |

Only the join gained. EXCEPT later fell to 193-236 ms by merging two ordered index scans, with no hash table.

**Full joins** probed on one thread, and took 5.5 times PostgreSQL's time. One is now a left join that marks its matches in a shared
bitmap, followed by the unmarked rows, so `Gather` and partial aggregates apply to it unchanged.

**Schema changes** buffered each row's key and value, which left memory for four helpers. They now buffer only what the build
reads, and use as many helpers as a query.

Both were timed on one node and 14 shared cores at a load average of 77 to 124, where helpers mostly pause. Medians of three alternating rounds, in ms:

| Statement | Old | New |
|---|---|---|
| Full join of 300,000 rows to 30,000 | 311, 225, 147 | 207, 79, 189 |
| `CREATE INDEX` on 900,000 rows | 1,701, 1,426, 1,367 | 1,173, 1,265, 1,001 |
| `ADD FOREIGN KEY` on them | 1,059, 1,096, 761 | 654, 675, 482 |

## What it costs the ledger

Five nodes and the clients on 18 cores, 8,000 transactions a second offered, and clients that repeat a GROUP BY.
Two rounds of 5 s; no election happened.

| Reports | Helpers | Write p50, ms | Write p99, ms | Report, ms |
|---|---|---|---|---|
| None | | 4.4, 5.3 | 26, 26 | |
| 2 | None | 4.9, 5.5 | 66, 24 | 334, 442 |
| 2 | 9, with no pauses | 36, 88 | 146, 281 | 101, 116 |
| 16 | None | 1,329, 1,070 | 2,106, 2,118 | 512, 749 |
| 16 | 9, with no pauses | 1,371, 1,098 | 2,486, 2,603 | 475, 531 |

A cap of half the cores was thought to be enough. It is not when the ledger needs the other half and more.
A low kernel priority was rejected, since a starved helper would hold up a safepoint. A helper now reads its own
run-queue time from Linux every 2,000 rows, and pauses for twenty times as long. That fix has not been measured on quiet cores; `benchmarks/reports.sh` does it.

Sixteen reports overload those cores with or without helpers: the workers' throttle protects heartbeats, not latency.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| 48 bisections that leave one half empty mean one huge row | They also mean a shared prefix such as `'shipped'`. A join ran as four partitions, in 2.9 s | The limit grows with the size of the piece |
| A partition that overflows its buffer should shrink | A partial aggregate does not shrink with it: 195 partitions passed on 2.6 million groups, in 1.4 s | Partial results keep two partitions for each thread |
| Each partition can record its own read | Past 1,024 ranges the read set merges them and drops the predicate | `Gather` records the whole range once |

## Left

The last step of an aggregation is serial, so many groups take 2.4 times as long as in PostgreSQL.
Sorts and windows gain only in their scan.
