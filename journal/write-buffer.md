# A write buffer in front of RocksDB

- Area: Storage
- Decision: Sorted runs in Java are drained into the memtable
- Measured: Apply from 40-43 µs a transaction to 14-18

## Problem

Five replicas apply every transaction, so apply was a quarter of the host's CPU, and its one thread capped a
cluster. A profile of a follower's applier at 10,300 ledger transactions a second (18 cores, steal 6%, 52 µs each):

| Share | Work |
|---|---|
| 46% | Finding each key's position in the memtable's skip list |
| 17% | `RowCache.update`: one cache miss for the bucket, and a monitor that waits for the miss of the entry's store |
| 12% | The rest of RocksDB's write |
| 11% | Buffering and decoding events |

It is all cache misses, at about 200 ns each, taken one after another. A transaction writes 6.5 keys of about 100
bytes. If misses overlapped and data moved sequentially, 1 µs for each key would do.

## Options

| Option | Verdict |
|---|---|
| Larger batches alone | [Measured before](row-store.md): half the cost needs 10,000 transactions in a batch, which no reader can wait for |
| Insert hints | Measured before, with no gain. From memory of RocksDB's source, only its concurrent insert path uses the hint of a batch |
| Parallel writers into the memtable | Not built: it raises the cap, but adds CPU, which is the limit here |
| A hash or vector memtable, or a hash buffer in Java | Not built: every scan would have to sort it, and a fifth of the ledger scans |
| A concurrent B-tree in Java | Not built: it needs versions in its entries and optimistic readers |
| Immutable sorted runs in Java, written to files that RocksDB ingests | Not built: each old snapshot (below) would cost a level-0 file and its syncs |
| **Immutable sorted runs in Java, drained into the memtable** | Chosen |

## Design

A batch is sorted, its bytes are appended to large pages, and its 24-byte index elements become a run. Runs merge
while one is under eight times the size of the next, so there are about four. Merging is sequential, and drops the
older value of a rewritten key. A snapshot is the array of runs and a RocksDB snapshot, so readers take no lock.

At 32 MiB ([now up to 64](prefix-cache.md)) the buffer is sealed, and the `row-writer` thread writes it to RocksDB in key order as one atomic batch.
That is the dense batch of the earlier experiment, with no reader waiting for it. No disk format changes.

- **Point reads** that miss the row cache would search every run. The cache's bucket already records the last batch
  that wrote any of its keys, so it is a filter for free: only runs that began at or before that batch are searched.
- **Old snapshots** would each keep a buffer on the heap. So the drain stops at each snapshot that is still open,
  takes a RocksDB snapshot there, and gives it to the reader in place of the runs.
- **Range deletions** are boundaries of the same kind. Only checksums can observe them, and those drain first.

The row cache changed with it. Its writer now appends 64 entries to one log, loads their 64 buckets in a loop whose
misses overlap, and only then locks each bucket, with a bit in the line that it has just loaded.

## Results

The builds and settings ran side by side, as the followers of one cluster, so that they saw the same events and the
same host. Microseconds of CPU for each write transaction, in three consecutive runs of 10 s at 12,500 to 13,500 a
second (18 cores, steal 7%):

| Follower | Applier | Row writer | Sum |
|---|---|---|---|
| Before | 42.9, 40.0, 40.7 | | 40.0-42.9 |
| Write buffer and new row cache | 10.9, 9.8, 9.6 | 6.7, 8.0, 4.0 | 13.6-17.8 |
| Also deferring apply by 10 ms while nothing reads | 8.7, 8.5, 9.0 | 7.4, 7.3, 5.1 | 14.1-16.1 |
| Deferring by 30 ms | 8.1, 7.9, 8.2 | 7.7, 6.4, 6.7 | 14.3-15.8 |

A flush costs 3 to 5 µs in each. The buffer and the cache were not run separately, but profiles at 10,500 a second
separate them: `RowCache.update` fell from 8.8 to 3.7 µs, and the write to RocksDB from 30 µs to 2.3 for the buffer
and 7.5 for its drain. On the coordinator, the applier fell from 60 to 16 µs in those runs.

**Deferring apply was removed.** It was expected to save a third, as it had before the buffer. It saved 1.3 µs, and
made takeovers and first reads wait. The commit "Defer apply by up to 10 ms on a replica with no readers" has it.

### Settings

The same method, in three runs of 12 s at 14,000 to 17,500 a second (steal 2%):

| Follower | Applier | Row writer |
|---|---|---|
| 32 MiB buffers, size ratio 8 (chosen) | 10.3, 8.8, 9.6 | 5.8, 7.1, 6.4 |
| 4 MiB buffers | 10.1, 8.0, 9.5 | 10.5, 9.6, 10.6 |
| 88 MiB buffers (with 4 KiB blocks, which neither thread touches) | 10.5, 8.5, 10.3 | 4.0, 3.3, 8.2 |
| Size ratio 2 | 10.1, 8.1, 9.3 | 8.2, 5.9, 5.1 |

A run holds few drains, so the row writer's figures are coarse. Larger buffers are a little cheaper, but when both are
full the applier waits for a whole drain, and the watchdog allows it 2 s. The ratio does not matter to the writer, so
it is set for readers, who search each run.

## What went wrong

- Range deletions at first took effect only at the drain, since nothing may read a discarded range. Tests that count
  a dropped table's keys do read it. Now such a deletion starts a drain at once, and a scan of its range waits for it.
- Two lookups that were added at the same time read RocksDB directly: the last key of a table, and the iterator for
  ascending keys. Anything that reads RocksDB must read the runs too.

## What is left

Each of the two threads now takes under 10 µs, so the pipeline should carry 100,000 transactions a second; no load
that high was run. The coordinator's applier also prunes the history, and takes 16 to 18 µs. A large transaction is
[sorted before its commit record](large-commits.md).
