# Bulk writes

- Area: Storage
- Decision: New storage takes no locks, and ordered input is not sorted
- Measured: `pgbench -i` from 20.1 s to 8.7, with the write buffer

## Problem

On five nodes, `pgbench -i` with 3 million rows took 17.1 s against PostgreSQL's 3.1 s, an index on them
4.7 s against 1.0 s, and loading 60 million shipments 852 s.

Unless stated, figures are single runs of five fresh nodes on 18 cores, with under 2.1% steal and a
profiler attached to the coordinator. **The changes were not each timed alone and alternately**, and
the row store's write buffer arrived between steps 1 and 2. The share of a profile that each removed is
given instead. `benchmarks/README.md` has three alternating rounds of the result.

## Roofline

| Stage, for each key | Cost | Parallel |
|---|---|---|
| Parse and encode a `pgbench` row | 0.45 µs | One thread for each statement |
| Lock, version and probe it | 3 µs at the start | The same |
| Log 110 bytes on five replicas of one disk, at 1.4 GB/s | 0.4 µs | |
| Insert it into a memtable | 0.6 µs | One thread on each node |

Every key passes one memtable writer, so 3 million keys take at least 1.8 s. `pgbench -i` writes its rows
twice, because it adds the primary key afterwards and rows are stored in key order: 3.6 s. PostgreSQL
builds pages directly. Only ingesting sorted files would go below this.

## Profile at the start

The load of 2 million shipments, 11.6 million keys, took 44 s.

| Thread | CPU | Where |
|---|---|---|
| Coordinator's applier | 34.5 s | Row cache 26%, memtable 23%, **pruning versions 23%** |
| Statement workers | 57.8 s | **Uniqueness probes 48%**, the lock table 22% |
| Young collections | 57.3 s | Six objects for each key survive until the commit is applied |
| Event loops | 7.2 s | They ran each commit's release of 50,000 locks |

In `pgbench -i`, sorting took 29% of the statement's thread although the input was in order, and the side
transactions' locks and versions took 31%.

## Changes

| Step | Ledger load, 2 million | `pgbench -i` | Index in key order | In random order |
|---|---|---|---|---|
| Start | 44 s | 20.1 s | 6.9 s | |
| 1. No locks, no sort, ascending probes, background pruning | 16 s for 1 million | 11.1 s | 4.2 s | |
| 2. The write buffer, and `--memory 8g` | 20 s | 8.9 s | 3.8 s | 7.8 s |
| 3. Parallel scan, packed sort entries | | 8.7 s | 1.9 s | 4.4 s |

**New storage takes no locks.** Nobody else can name it, so `StorageLoader` commits 256 KB events with no
row entry and no version. Then only the row store has those keys, and a transaction could pair the new
catalog with an older view that lacks them. Making every point read search recent commits would tax the
ledger. Instead the loader waits until its last batch is applied, and its commit names that view as the oldest
that a later snapshot may use: one comparison for each statement. It keeps 16 batches in flight, so it never
builds the backlog that stops all writers.

**Ordered input is not sorted.** A key above all earlier ones of its index is written at once, and the others
are sorted and merged against what was written, to find duplicates. A dump is nearly in order, so replicas
now apply while the statement still reads. Changing the primary key copies row bytes without decoding them.

**Probes use an iterator.** After 64 reads of locked keys, a statement keeps an iterator for each index, and
an ascending key costs a comparison. The probes fell from 48% of the workers to outside the top of the profile.
*Wrong guess:* that the iterator needed no upper bound, since it reads one key. In one `COPY` it fell back
to point reads, 33% of the thread. With a bound, that `COPY` took 1.04 s instead of 2.66 s.

**Builds scan in parallel,** with four helpers that read and decode. Once the applier was faster, the scan
was 40% of the statement's thread. Key computation stays serial, since that thread now costs less than the memtable writer.

**A `ByteBuffer` is a bad map key.** Consecutive integers collide, and `HashMap.put` was 35% of
`ADD FOREIGN KEY`. With that and the parallel scan it took 0.36 s instead of 0.77 s.

**Dropped:** resuming the socket's reads while a `COPY` chunk is processed. The worker waited 44% of a
five-node `COPY` for input, but on one node, warm, 1.5 million rows took 1.26-1.43 s with the change and
1.36-1.58 s without, which is within that host's noise. The cause of the wait is still unknown.

## Large transactions could end a node

Statements near the size limit, beside 200 small inserts a second:

| Memory | Statement | Result |
|---|---|---|
| 2g | `INSERT` of 330,000 rows of 1 KB, under the limit of 409 MiB | `OutOfMemoryError`, and the node exited |
| 2g | `INSERT`, `UPDATE` and a refused `INSERT`, 1.6 million rows | One election |
| 6g | The same with 5 million | 108 allocation stalls and two elections |

Three faults were found by reading the code, and fixed together.

- The limit counted one copy of a row. Committing it also holds the log payloads, the decoded changes and the
  write buffer, and an update keeps the old value. All are now counted, and payloads are freed as they are decoded.
- A commit's memory left every account at commit, but lived until it was pruned, so the next statement could take
  as much again. Long statements now wait while such commits exceed a sixteenth of the heap.
- *My first background pruner made the applier wait* when it fell behind, to bound memory. A stalled applier is a
  reason to resign. The wait belongs to the writers.

With the limit at 45% of the heap, three nodes then ran the same statements at over 90% of it with no
election, and the slowest small insert took 0.53 s instead of 1.7 s. The 330 MB insert got 54000. At 6g one allocation
stall of 744 ms remained, so the limit was lowered to 40%, which was not measured again.

That run also showed a statement getting 53200 right after a refused one. The rollback of four million
locks ran on an event loop, which probably made the session's node give up its connection and go on without it.
With large rollbacks in the background, the same two statements ran cleanly.

**Small temporary tables did it too.** After about 3,000 `ON COMMIT DROP` tables in 30 s the coordinator
resigned. In a follower's profile, 93% of the applier was one backward seek for each new table's key ceiling, which
RocksDB continues past its lower bound through every range deletion. The ceiling now checks forward first that the table
has a key, and small temporary tables are deleted key by key. The applier fell from 5.3 to 0.4 s in 6 s.

## Not built

- Inserts without a row entry: a sorted run that others consult, and whose lock is created only when someone
  asks for the key. It would remove most of the lock table, the pruning and the collector's work, which are still over
  half of the coordinator's CPU in a load, and triple the size limit. It changes every read of the row table.
- A faster `DELETE` of all rows, which takes five times PostgreSQL's time. It locks and logs each index entry, which
  PostgreSQL leaves to VACUUM. Running it as `TRUNCATE` would need a lock on the whole table.
- Switching an ordinary `COPY` to the loader early. It would lock the table, and two loaders of one table would deadlock.
- `ROLLBACK TO SAVEPOINT` still undoes its writes on an event loop, however many they are.

`COPY` gave PostgreSQL's rows or SQLSTATE for each of 71 variants of a CSV file, on both its paths.
