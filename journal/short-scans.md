# Short range scans

- Area: Storage
- Decision: Inline key prefixes for validation; no iterator pool and no C API
- Measured: Validation from 10.5% of the profile to 4.2%

## Problem

sysbench's `oltp_read_write` ran at 0.6 of PostgreSQL's rate, and a SKIP LOCKED queue at only 1.2. The guess was that
creating a RocksDB iterator for each scan, JNI and tombstones were the causes. All three were mostly wrong.

## Profile

Five nodes and 128 clients on 18 cores: 3,827 transactions a second, against 4,740. The coordinator's event loops
spent 1,837 µs on each.

| Share | Where |
|---|---|
| 28% | Sending 20 replies, in the kernel |
| 23% | RocksDB's seek (8%) and `Next` (14%), for four ranges of 100 rows |
| 11% | Comparing ranges with the keys of recent commits, to validate and to build overlays |
| 3% | Copying values through JNI |

Another 8% of the transactions are retried with 40001, which PostgreSQL at READ COMMITTED never does: 400 rows read in ranges
meet the writes of 127 other clients.

The queue ran at 4,905 against 4,148, and stepping through RocksDB was 13% of its event loops' time. Its 32 clients
each wait for two commits in turn, as they do on PostgreSQL, so the disk probably sets both rates. Nothing was changed for it.

## Microbenchmark

A million rows of 109 bytes, the best of four runs in thread CPU time, on a busy machine. Nanoseconds:

| Operation | Memtable | File, 4 KB blocks | File, 16 KB blocks |
|---|---|---|---|
| `Next` alone | 136, 116 | 242 | 249 |
| With key and value through JNI arrays | 276, 239 | 300 | 193 |
| Through direct buffers | 378, 351 | 420 | 455 |
| Through the C API, by critical downcalls | 231, 156 | 204 | 248 |
| A new iterator and a random seek | 5,638, 6,319 | 5,525 | 7,765 |
| A seek on an open iterator | 4,100, 4,314 | 3,793 | 4,779 |
| `Refresh` to a snapshot and a seek | 4,640, 4,270 | 4,209 | 4,005 |

The noise is large enough that `Next` alone can look slower than `Next` with copying. But the seek's cache misses, and not the
iterator's creation, are clearly most of a short scan. A pool of iterators would save a quarter of it and pin old files, so
none was built. Iterators are reused only where a step can replace the seek ([parallel queries](parallel-queries.md)).

## Experiments

| Change | Result | Kept |
|---|---|---|
| A key or value is copied only if it is read | Not timed by itself | Yes |
| Commits keep their keys' first bytes in an array | Validation fell from 10.5% to 4.2% of the profile | Yes |
| The C API in place of three JNI calls for each row | Serial `count(*)` of 3M rows, alternating: 678, 756, 422 ms against 891, 746, 392. A filtered sum: 1,746, 1,524, 866 against 1,602, 1,427, 819. sysbench's event loops: 1,304 against 1,232 µs, one run each | No |
| That, with 16 KB blocks | 1,265 µs, one run | No |

The C API gains about 6%, and relies on the layout of a private struct. Commit 9ed3f81 has it.

A cache of ranges in Java was rejected on paper. It could save at most the 23%, and the applier would have to maintain it for every write.

With these and the row store's write buffer, sysbench ran at 5,637 on the same cores, with 1,304 µs in the event loops.
The rest of its profile is flat.

## A second profile

One node against one PostgreSQL 18 server with no standby, 32 clients on 14 shared cores at a load average near 100.
Server CPU for each transaction in µs, from single runs:

| Workload | Quorate | PostgreSQL | Largest shares of Quorate's event loops |
|---|---|---|---|
| Point reads | 36 | 36 | Sending 42%, `epoll_wait` 26%, the SQL engine 6% |
| TPC-B, scale 4 | 327 | 1,098 | Sending 35%, `epoll_wait` 27% |
| FIFO queue | 150 | 328 | The scan 27%, sending 22% |
| sysbench | 1,377 | 1,377 | The four ranges 37%, sending 29% |
| sysbench, not prepared | 2,654 | 1,608 | The same, and 13% to parse and plan one statement |

Only the last had a defect. `DISTINCT` stopped the replacement of all later literals, though only those of `DISTINCT ON` can be
ordinals. In three alternating rounds after a longer warm-up, it cost 2,060, 1,944 and 2,010 µs before, and 1,562, 1,410 and 1,377 at commit ba47f24.

**An iterator pool, again.** The ledger's tracking scan is 6 to 7% of the event loops. Creating and closing its iterator is 2%, and the
rest is the seek. So the pool is still not built.

**Skew.** sysbench's default distribution sends three quarters of its accesses to 1% of the rows. With 64 clients and eight tables of 50,000 rows:

| Isolation | Quorate, commits a second | Retries for each | PostgreSQL | Retries for each |
|---|---|---|---|---|
| SERIALIZABLE | 736, 602, 797 | 3.0-3.1 | 461, 328, 333 | 7.8-10.4 |
| READ COMMITTED | 1,861, 1,410, 1,836 | 0 | 4,847, 4,356, 4,257 | 0.003 |

At READ COMMITTED the CPU for each commit was alike, 1.5 to 2.2 ms against 1.7 to 1.9. Oversubscribed cores probably favor 64 processes over nine threads.
