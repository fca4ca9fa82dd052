# Filters, uncached reads and compaction

- Area: Storage
- Decision: Filter partitions of 1,000 keys on every level, and a hit rate for each table; leveled compaction stays
- Measured: In a scaled model with similar partitions, absent keys that need a worker fell from 89% to 3-13%

## Problem

With 110 million shipments, RocksDB's reads were a quarter of a follower's CPU. A `block_size_deviation` of 99 had shrunk
filter partitions to 64 bytes.

## Experiments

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
The chosen settings resemble the second row, with uncompressed index partitions of 32 KiB instead of 128. They were not run.

## Changes with tests, but no measurement

- `MaxKeyCache` bounds the drained keys, so an insert that commits out of order skips RocksDB.
- `HitRates` skips cache-only attempts in tables that miss, and always fills the cache for tables that hit. Its thresholds are estimates.
- The last level always has filters. Where they exceed the cache, a cold read costs one more disk read.
- Deep levels have larger files, and so longer compactions. The estimated backlog no longer throttles writes.
- From cluster version 4, a large deleted range ends in a separator row, to stop backward seeks.

## Remaining bottlenecks, ranked

1. Compaction, at 20 of about 41 µs. Eight level-0 files are the best lead; their cost to scans of small databases is unknown.
2. Cold lookups and scans, at 11 µs plus the hand-off to a worker, which the model omits.
3. Drain and flush, at 6.6 µs.
4. Incompressible rows were not run, and iterators can still exceed `max_open_files`.
