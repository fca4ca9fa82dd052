# The pipeline of a load

- Area: Storage
- Decision: Keep a load's files out of compaction, skip the row cache, and leave the statement's thread only copying
- Measured: `pgbench -i` from 8.9 s to 4.3-4.7, against PostgreSQL's 3.4-3.8; an index from 2.3 s to 1.1-1.3, against 1.0; a restore takes 2.7 times as long as PostgreSQL's

## Problem

After [the second round](bulk-loads.md), `pgbench -i` with 3 million rows took 8.9 s against PostgreSQL's 3.4, and an index on them 2.3 s against 1.1.
A parallel `pg_restore` had not been measured.

## Roofline

The cost of one `pgbench` row or index entry, from wall-clock profiles of five nodes on 32 cores with 20 million rows, after the first four changes below.

| Stage | µs | Threads |
|---|---|---|
| Split the lines of a `COPY`, check each row, and add it to a batch | 0.6 | One |
| Parse and encode it | 0.75 | Helpers |
| Scan the table, and compute an index entry | 1.5 | The statement's and 11 helpers, of which about 5 were busy |
| Compress the batch | 0.15 | Several |
| Apply it, on each node | 0.2 to 0.3 | One |
| Write it to a table file, on each node | 0.5 | Four |
| Compact that file, on each node | 0.4 to 1.8 | Background |

PostgreSQL took 0.94 µs for a row of the `COPY`, 0.30 for the primary key and 0.42 for another index.
A build cannot be faster than the applier's 0.2 µs. Five nodes together spent 9.4 µs of CPU on an index entry, which is 0.29 µs on 32 cores, and compaction was a third of that.
A primary key writes each row again, so it costs at least the applier's 0.26 µs, and the `COPY` must make up for it.

## Changes

They were not timed one by one, except where a row says so.

| Change | Removes |
|---|---|
| A loader's commit has a flag, and the row cache forgets its table instead of storing its rows | 40 to 45% of the applier, and the eviction of other rows |
| Helpers merge ranges of the sorted blocks. The statement's thread merges only the first entry of each 2 KB | The one serial stage that grew with log n |
| Blocks are sorted as packed words; batches are filled in their final format; table files are written from direct buffers | Comparisons of arrays, two objects for each key, and JNI's copies, which were a fifth of the file writers |
| CopyData messages are joined without being decoded, and lines are searched a word at a time | A third of the event loop's time under `pgbench`, which sends a message for each row |
| Helpers check and pack the rows of a table without indexes | The statement's cache misses on the helpers' objects, a third of its time |
| A build scans in batches of 32 MB instead of 8, past the block cache, and may be 160 batches ahead of the applier while nothing else commits | Idle helpers at the end of each batch, and an idle applier during the scan |
| Files are compressed with LZ4 while the block cache could hold the store | Zstandard's time, in writing and in the scan that follows |
| No compaction, as below | See the table |

## Compaction

The second round concluded that only the table with the highest ID reaches the last level directly. RocksDB's log showed four causes, none of which is inherent.

1. Each ingestion leaves small files in level 0, with the applied state below all tables and the catalog above. Four of them start a compaction of the whole base level.
   Files that arrive meanwhile go to level 0, and start the next one. During a load the trigger is now 20 files, and `Level0Merger` merges the small ones within level 0.
2. A snapshot or a range deletion inside a write buffer sent its 32 MB through the memtable, into another such file. Its parts are now ingested.
3. The first sorted block of an index in random order was written early, as if the input were ordered. It overlapped every later file. `InputOrder` now samples the input first.
4. RocksDB rewrites each file of the last level to clear its sequence numbers. That is now delayed by a day.

The constraints and indexes of a restore of one million shipments, on one node with four cores of a busy host, in single runs:

| Build | Time | CPU of compaction |
|---|---|---|
| Before, with 8 GB instead of 12 | 32 s | 25 s |
| The first four changes, without the direct buffers | 21 s | 14 s |
| Causes 2 and 3, and merging in level 0 at the usual trigger | 43 and 50 s | 39 and 45 s |
| The trigger of 20 | 14 s | 8 s |
| Cause 4 | 18 s, at a higher load of the host | Under 1.3 s |

**Wrong guess:** that merging the small files before each ingestion would keep level 0 under its trigger. One ingestion can add three, and more ingestions only started more compactions.

**Costs.** A read during a load may search 20 files of level 0 instead of 4 or 6. A dropped table's space is freed up to two minutes later. Versions that only a long snapshot kept in the last level stay for a day, unless a compaction reaches them.
The rewrite of cause 4 still happens, a day after the load, at the priority of compaction.

## Results

Five nodes against PostgreSQL 15 with the same quorum, sharing 32 cores, in seconds. The first column is from another host, and did not wait for the nodes' warm-up.

| `benchmarks/bulk.sh` | da8db104 | d07b0b8b | PostgreSQL |
|---|---|---|---|
| `pgbench -i`, 3 million rows | 8.9 | 4.6, 4.3, 4.7 | 3.5, 3.4, 3.8 |
| Index in key order | 2.3 | 1.12, 1.15, 1.31 | 1.03, 1.05, 1.04 |
| Index in random order | 2.4 | 1.44, 1.46, 1.57 | 1.16, 1.12, 1.21 |
| `pg_restore -j 4`, 2 million shipments | | 24.7 | 9.1 |

20 million rows ran once, with a profiler, and only the first four changes: the `COPY` took 14.9 s against 18.7, the primary key 13.9 against 6.0, and the indexes 10.8 and 13.9 against 8.4 and 8.6.
The first cluster on a fresh virtual machine took 2.4 times as long as the second for the same `COPY`, probably because its memory had never been touched.

**The restore misses most,** for three reasons.

1. Every row is written twice, on five nodes.
2. `pg_restore` built the index of `shipment` before its primary key. An entry holds the key of its row, so the primary key built that index again. On one node, the table's three steps took 9.5, 3.1 and 4.6 s, one after another.
3. An ingestion was divided among its threads by keys, so one thread wrote the widest table. It is now divided by cost. With three tables like the ledger's and four threads, the wait for five
   ingestions fell from 1.94, 1.50 and 1.62 s to 1.36, 1.27 and 1.38. The restore was not measured again.

Removing the first two needs rows that keep their row IDs under a later primary key, which every lookup by that key would then pay for.

## Not built

- Scanning while the statement's thread writes. A fork may not run beside its transaction, and larger batches with a longer window gave most of the overlap.
- Evaluating the rows of an `INSERT ... SELECT` on helpers. Before the changes to compaction, the ledger's statements were running for 70% of their time, and 15 million shipments took 59 s on five nodes.
- Resuming a plain `CREATE INDEX` after a failover. Its lock ends with the term, so rows can change before the retry, which must scan again. `CREATE INDEX CONCURRENTLY` resumes, since writers maintain its index.
