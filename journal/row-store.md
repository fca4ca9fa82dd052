# The row store

- Area: Storage
- Decision: RocksDB with sorted apply batches and an off-heap row cache
- Measured: The cache saves about 13% of the event loops' CPU

## Problem

Each of five replicas applies 6.5 writes for each transaction, and the coordinator makes 6.5 point lookups. The
paper estimate of 2.6 µs for a put held, but a get cost 7-11 µs rather than 2-7: all of it is cache misses.

## Apply

A standalone loop wrote the ledger's keys over 6.6 million rows. Microseconds for each transaction:

| Memtable | Transactions in a batch | Writer | Flush and compaction |
|---|---|---|---|
| 128 MB | 40 | 23.7-24.4 | 11.5 |
| 32 MB | 40 | 16.0 | 17.8 |
| 128 MB, huge pages | 40 | 24.4 | 10.9 |
| 128 MB, sorted | 40 | 20.4 | 10.4 |
| 128 MB, sorted | 400 | 21.8; 20.6 with insert hints | 10.0 |
| 128 MB, sorted | 2,000 | 13.7 | 10.0 |
| 128 MB, sorted | 10,000 | 12.0 | 9.3 |

Huge pages were the first guess, and did nothing. A small memtable only moves the cost into compaction. Sorting
helps once a batch is dense enough that neighbours share a skip-list path, which makes the applier self-regulating:
the further it falls behind, the cheaper each write. A memtable of our own was estimated to save 13 µs on each replica.
It was built later, as the [write buffer](write-buffer.md), and saved 25.

## Point reads

RocksDB's `get` was 24% of the event loops' time, four fifths of it for rows that exist. `RowCache` is an off-heap
log with a lossy index, written through by the applier, so a new coordinator's cache is warm. It cut the loops' CPU
by about 13%. A heap cache was rejected on paper, since every update would promote a new object. A filter for absent
keys was dropped when the profile put them at 4%. The direct-buffer `get` was no faster than the array one.

## Queues

RocksDB steps over every tombstone at the head of a queue: 98 ms for one `LIMIT 1` after 300,000 deletions. A
standalone insert, seek and delete loop, for 12 s:

| Setting | Jobs a second |
|---|---|
| Defaults | 827 |
| Flush triggers on scans, and compaction on deletions | 1,060 |
| `min_tombstones_for_range_conversion` 200 and 1,000 | 1,402 and 1,285 |

None removes the quadratic cost, and the last makes readers write. `EmptyPrefixes` remembers how far a slow scan's
range was empty, and the writer lowers that bound when it puts a key below it. The whole cluster then ran 8,431 jobs
a second, against PostgreSQL's 6,874. [Empty ranges](empty-ranges.md) later replaced it, for tombstones anywhere in a scan.

## Stalls

The first large load failed after five minutes. Every level-0 file spans all tables, so its compaction ran on one
thread and fell behind; at 20 files RocksDB throttled writes to 6 MB/s, the appliers stalled, and the coordinator
resigned. With subcompactions, files cut at table boundaries, a compressed level 0 and later throttling, all changed
together, 60 million shipments loaded in 852 s. That load showed a second cause of elections: applying one commit of
a million rows looked like a stalled disk. The watchdog now allows time in proportion to a commit's size.
Subcompactions were [later removed](large-data.md).

Replicas receive the same writes, so with equal memtables they flush at the same moment and a quorum cannot avoid the
busy ones. Each now draws its memtable size at random; that was not measured by itself.

Pacing flushes and compactions at 48 MB/s was meant to shorten the log's syncs. The paced run was worse (p99 1,047
against 73 ms), though it also had more steal. With no evidence for it, it was removed; the commit before "Remove the
pacing of compaction writes" has it.
