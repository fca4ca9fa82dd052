# The disk space of a load

- Area: Storage
- Decision: Bulk writers wait while the base level is over 1.5 times its target
- Measured: A load of 25 million shipments peaks at 16 GB on five nodes, of which 3 GB are logs

## Problem

The load of 110 million shipments filled a disk with 77 GB free, although five replicas need about 48 GB. [80 million](row-store-layout.md#the-whole-load-on-80-million-shipments)
peaked a third above their final size. The guesses were the larger `max_compaction_bytes`, and the fan-out of 6.

RocksDB's event log of one node showed another cause. The customer index is written in random order, so each compaction of level 0 rewrites the whole base level, and
keeps other compactions from draining it. The base level grows, each rewrite takes longer, and more of level 0 waits for the next. Its size, its copy,
and the obsolete files that a running compaction keeps from deletion more than doubled the store.

## Options

| Option | Verdict |
|---|---|
| RocksDB's limit on the files of level 0 | They stay few |
| Its limit on the estimated backlog | A dropped table inflates that estimate on all replicas at once, and the limit delays every write |
| **`CompactionMonitor` delays only bulk writers, by the size of the base level** | Chosen |

Ingested files get Zstandard once the store has a level below the base. One that went straight to the last level in LZ4 would stay 1.8 times as large.

## Results

One load of 25 million shipments on five nodes of a 32-core host took 209 s. The data directories peaked at 16,071 MiB. The same load was not run without the limit, so its cost in time is not known.

## The space of a dropped table

The compaction that follows a drop freed nothing on an idle node. A `RowSnapshot` kept every RocksDB snapshot that it had ever read from, in case a reader still used one. The newest `RowSnapshot`
is made before the deletion is drained, and an idle node never replaces it.

| Option | Verdict |
|---|---|
| `deleteFilesInRanges`, which ignores snapshots | Rejected. It can delete the file with the tombstone and keep one with older rows |
| The applier waits for the drain, or renews its snapshot | Not built. The first delays each drop under load, and the second needs the coordinator's history too |
| **Each reader holds the RocksDB snapshot that it uses**, and the compaction waits until none precedes the deletion | Chosen. It costs two atomic operations for each read of RocksDB |

`benchmarks/growth.sh 2500000` now ends: three quarters of the space were free after 9.7 s.
