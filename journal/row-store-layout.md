# Filters, uncached reads and compaction

- Area: Storage
- Decision: Leveled compaction with a fan-out of 6, filter partitions of 6,500 keys, and reads on the event loop while the page cache holds every file
- Measured: In a scaled model of 110 million shipments, compaction fell from 28 to 18 µs for each transaction. The whole load on 80 million had a p99 of 27 and 109 ms

## Problem

With 110 million shipments, RocksDB's reads were a quarter of a follower's CPU, and compaction took up to 3.7 of the host's 32 cores.
A `block_size_deviation` of 99 had shrunk filter partitions to 64 bytes.

## First round: filters and block sizes

`LedgerStoreBenchmark` ran 400,000 transactions over 3.44 million shipments in 160 MiB. A patched `RowStoreOptions` and `RowStore`
divided the memtables, files, base level and write buffer by 32. **Each row is one run**, with up to four at once on four cores.
Times are µs of CPU for each transaction. The third column is the share of absent keys that missed the caches.

| Blocks, filter partitions, compression | Other | Misses | Absent | Cold | Scan | Compaction | MiB |
|---|---|---|---|---|---|---|---|
| 16 KiB, 64 bytes, Zstandard (before) | | 89% | 2.8 | 7.1 | 5.1 | 19.7 | 259 |
| 16 KiB, 1.3 KB, Zstandard | | 13% | 1.5 | 6.0 | 4.9 | 19.8 | 244 |
| The same | Eight level-0 files | 10% | 1.4 | 6.0 | 5.0 | 15.0 | 247 |
| 16 KiB, 1.3 KB, LZ4 | Zstandard 1 in the last level | 10% | 1.3 | 6.0 | 4.8 | 27.6 | 243 |
| 8 KiB, 2.6 KB, Zstandard | The same, and an uncompressed index | 3% | 1.1 | 5.2 | 4.5 | 21.7 | 260 |
| 8 KiB, 1.3 KB, LZ4 | | 3% | 1.2 | 4.8 | 4.3 | 15.9 | 455 |
| The same | Files end at each table | 4% | 1.3 | 5.1 | 4.5 | 15.9 | 456 |
| The same | Fan-out 5, base level of 600 MiB | 4% | 1.3 | 5.2 | 4.6 | 20.9 | 457 |
| The same | Base level of 1,500 MiB | 8% | 1.2 | 4.8 | 4.0 | 49.9 | 454 |
| 4 KiB, 3.3 KB, LZ4 | | 3% | 1.2 | 4.9 | 4.8 | 17.9 | 481 |

Decompression was expected to dominate, but LZ4 saves a fifth for nearly twice the disk. Ending files at tables gained nothing.
The settings of this round resemble the second row, with uncompressed index partitions of 32 KiB instead of 128.

These changes have tests, but were not measured by themselves:

- `MaxKeyCache` bounds the drained keys, so an insert that commits out of order skips RocksDB.
- `HitRates` skips cache-only attempts in tables that miss, and always fills the cache for tables that hit. Its thresholds are estimates.
- The last level always has filters. Where they exceed the cache, a cold read costs one more disk read.
- Deep levels have larger files, and so longer compactions. The estimated backlog no longer throttles writes.
- From cluster version 4, a large deleted range ends in a separator row, to stop backward seeks.

## What large data costs the cluster

Five nodes and pgjdbc shared a quiet 32-core host at 12,000 writes a second, with the first round's settings and 1,000 MiB for each row store.
Each row is one run of 28 s, in this order.

| Shipments, connections | Other | Cores | Loops | Workers | Compaction | Clients | p50, p99 in ms |
|---|---|---|---|---|---|---|---|
| 300,000, 384 | Cached; syncs of up to 75 ms | 23.4 | 11.4 | 0.1 | 0.9 | 7.2 | 7, 139 |
| 12 million, 384 | Directly after the load | 26.7 | 10.8 | 1.9 | 4.6 | 6.8 | A backlog: 1,509, 3,099 |
| The same | All reads on the loops | 24.5 | 12.7 | 0.0 | 1.1 | 7.1 | 8, 38 |
| The same | Four loops for each node | 25.3 | 11.0 | 2.0 | 2.1 | 6.9 | 11, 57 |
| 12 million, 34,000 | | 26.5 | 10.0 | 1.9 | 1.7 | 10.1 | 53, 596 |
| The same | Four loops | 29.0 | 10.6 | 1.7 | 2.3 | 11.0 | Collapsed |

The host is three quarters busy before any row is uncached, and latency rises steeply from about 26 cores. So the two or three cores that
storage adds decide the result, and so do their bursts. Below 30 ms of sync in the other runs, the disk did not explain the tail.

A second series with 34,000 connections, the layout below and reads on workers had 1 to 3.5% steal. Three of its six runs reached their timeout,
and three never cleared the backlog of a 36 s warm-up. They showed 2.1 to 2.6 cores in workers, and 0.7 to 1.3 in row writers, whose drain stops at each open snapshot.

## Second round: compaction

The model now divides sizes by 8, and runs 3 million transactions over the equivalent of 110 million shipments, or 1.5 million over less.
Each figure is one run on a busy host, in µs of compaction for each transaction. A flush adds 2.4, and the drain 5.

| Memtable, level-0 files, fan-out | Compression level | 20 million | 40 million | 110 million | Its MiB | Incompressible, 20 million |
|---|---|---|---|---|---|---|
| 133 MiB, 4, 10 (before) | Default | 17.3 | 22.8 | 27.9 | 1,067 | 27.4 |
| 200, 4, 10 | 1 | 16.1 | 22.2 | 25.9 | 1,093 | |
| 200, 4, 6 | 1 | 15.6 | 17.5 | 21.2 | 1,155 | |
| 200, 6, 6 | 1 | 12.8 | 16.1 | 18.3 | 1,156 | 21.7 |
| **200, 6, 6** | **Default** | | | 17.8 | 1,145 | 22.7 |
| 200, 6, 6 | -1 | | | 16.8 | 1,345 | |

Six files cost a scan 6 to 18% more, so a store that fits its block cache kept four, until [short scans were cached](prefix-cache.md).

- **Short runs mislead.** Over 1.2 million transactions, the old settings took 14.7, because the last level had hardly been rewritten.
  In those runs, universal compaction took 32.1, Zstandard in the base level 16.9, and LZ4 throughout 8.9 for 1.8 times the disk.
- **Level 1 is not a faster level.** RocksDB applies it to LZ4 too, where it selects LZ4HC: flushes of incompressible rows took 6.8 instead of 2.4.
- **Writing appended rows once was the plan, and was not built.** Moves and the customer index spread updates over three of the four large key ranges.
  Those updates cause the rewrites, at any layout of levels. The loaded rows mostly reach the last level by moves of whole files.
- **A column family for each table was not built.** It needs atomic flushes and a memtable for each table. One key space already lets a bulk load ingest files,
  and a dropped table covers whole files apart from its two ends, which `deleteFilesInRanges` can remove once no older snapshot is open.
- Each replica draws the size of its write buffer and its flush interval at random, since all five drained at the same moment. That was not measured.

## Second round: reads

| Change | Result |
|---|---|
| Unpartitioned filters and indexes | An absent key from 1.5 to 0.7 µs, a cold row from 6.9 to 5.4. Rejected: at terabytes, one miss would read megabytes |
| **Filter partitions of 8 KiB**, by a deviation of 75 and longer separators | From 1.8 to 1.4 and from 6.6 to 5.9, together with larger memtables |
| A row cache that protects reused rows | Not built. Hot rows that miss it cost 2.2 µs, or 0.1 core for the cluster |
| **Reads on the loop while the page cache holds all files** | On a small busy cluster, workers went from 0.43 cores to none, and the loops did not grow |

`FileResidency` asks `mincore` about every table file, in 2% of a core. An attempt may then make 12 reads of files before it moves to a worker.
The first version required every page, and stayed off on three of five nodes: the kernel evicted a megabyte now and then with 98 GiB free.
A check now reloads up to 1% of the files. A page that is evicted after a check makes its loop wait for the disk, so a disk that hangs can stall loops. `HungReadIT` shows that the coordinator is then still replaced, and that a follower loses its locks.
It gains nothing for files beyond memory.

### Loading files into free memory

Reads on the loop stayed off after a reboot, an ingestion or one large eviction. On separate machines, workers then took 0.45 of a follower's cores at 3,000 writes a second, and 0.9 at 7,000.
A check now loads the missing chunks if they fit into half of the free memory: 256 MiB at a time, for at most a quarter of the time. After an eviction of all 200 MB of a small store, one node had them back within 20 s, and one without the change had 6 MB after 50 s.
At 1,500 point reads a second on a busy host, a node that read on its loop took 0.31, 0.30 and 0.30 cores, and one that used workers 0.39, 0.40 and 0.39.

**It did not help at full size.** On machines of 32 GB with `--memory 20g`, workers still took 0.42 to 0.69 cores after 14 minutes, with 9.6 of 11.7 GB of files cached and 7 GB free. The cause is not established.
The monitor's CPU time and the disk's waits suggest that it loaded nothing. One missing page counts as a whole chunk of 1 MiB, so scattered evictions may have exceeded the limit of 3.5 GB. The development machine lost 3 to 29% of unused files within 80 minutes with 69 GB free. Counting pages is the first thing to try.

## The whole load, on 80 million shipments

**The load of 110 million failed**: after 12 minutes, five nodes had filled the host's 77 GB of free disk, and 25 GB were free again once they had stopped.
c8213dc3 had completed that load on such a host. Whether larger compactions raised the peak is not known. 80 million loaded in 622 s; their row files peaked at 46,800 MiB and settled at 35,200.

These are two consecutive runs of `CLIENT_NODES=avoid-coordinator benchmarks/freight.sh steady kill`, with 34,000 connections and default server settings, on 32 cores.
The build was 2aa65a27 with "Sample the load of few loops again when they have many connections". The row files were read into the page cache first, and each warm-up took 80 s.
Every acknowledged transaction was stored. The invariants were not scanned.

| | Run 1, after the load | Run 2 |
|---|---|---|
| Steady phase, steal | 188 s, 1.9% | 372 s, 0.1% |
| Writes a second | 11,992 | 11,998 |
| Write p50, p99, p99.9 in ms | 18.5, **108.8**, 218 | 11.0, **26.7**, 42 |
| Seconds with a p99 over 25 ms | 187 | 124 |
| Longest batch, longest wait at a node, ms | 208, 1,496 | 83, 492 |
| Cores: all, loops, clients | 24.5, 11.9, 7.2 | 24.0, 11.5, 7.0 |
| Cores: flush and compaction, protocol, applier, row writer | 2.3, 1.2, 0.5, 0.5 | 2.0, 1.6, 0.5, 0.5 |
| Largest compaction backlog at the start, middle and end, MiB | 2,416, 464, 1,555 | 839, 155, 1,104 |
| Largest resident size at those times, MiB | 5,195, 6,725, 7,368 | 4,941, 7,309, 8,467 |
| Kill: longest delay of a client, write outage, ms | 955, 83 | 372, 59 |

No transaction failed or was interrupted, and only the kills caused elections. Workers used under 0.07 cores. The p99 of 25 ms was missed, and memory was not yet flat:
the block cache of nearly 4 GiB was probably still filling. Flush and compaction cost about 35 µs on each node, against the model's 20. No run had files beyond the page cache.

## Two faults at terabytes

- Suspended cursors kept more files open than `max_open_files`, which halted a node. Charging each iterator for its files would have refused
  ordinary scans. Beyond a sixteenth of that limit, a scan instead copies 16 KiB at a time and keeps no iterator.
- The daily comparison was paced by uncompressed bytes, so 2 TB of files took 87 hours under one snapshot. It is now paced by bytes of files, at five times the ledger's earlier CPU rate.

## Remaining bottlenecks, ranked

1. The statement path and the clients, at 19 of the host's cores. A load's peak use of disk also needs a diagnosis.
2. Compaction: 2 cores on average with flushes, in bursts of one or two for each node. It is neither paced nor at a low priority. RocksDB offers only nice 19, which would starve it on a saturated
   host, and its threads share malloc's arenas with the loops. Nice 10, or a rate that follows the backlog, is untried.
3. The hand-off to a worker, where the files exceed memory: about 200 µs with the read.
4. The drain and the flush, at 7.5 µs, and more under a backlog.
5. A short scan reads a block of each file of level 0.
