# Bulk writes and scans

- Area: Storage
- Decision: A multiplied key hash, and a reused JNI buffer
- Measured: A lock table insertion from 963-1,319 ns to 546-652

## Problem

`benchmarks/workloads.sh` on five nodes, against PostgreSQL 18 with quorum commit:

| Workload | Quorate | PostgreSQL |
|---|---|---|
| `pgbench -i -s 30` | 17.1 s | 3.1 s |
| CREATE INDEX on 3M rows | 4.7 s | 1.0 s |
| GROUP BY over 3M rows | 2.1 s | 0.2 s (parallel) |
| sysbench `oltp_read_write` | 6,150/s | 9,960/s |

## Profile

One run with async-profiler, on one fresh node with 1M rows:

| Statement | Time | CPU samples |
|---|---|---|
| `pgbench -i -s 10` | 8.4 s, of which COPY 4.7 and ADD PRIMARY KEY 3.3 | Statement thread: `RowTable.findOrCreate` 20%, writing sorted runs 18%, `RowCodec.encode` 14%, merging runs 10% |
| CREATE INDEX | 2.6 s | Process: apply 27%, `RowTable.findOrCreate` 17%, `RowCache.update` 9% |
| GROUP BY | 0.63 s | Process: RocksDB's `Next` 36%, copying keys and values through JNI 27% (allocation alone 12%) |

JNI and `RowCache.update` were expected. The lock table was not: its profile showed
`ConcurrentHashMap$TreeNode.findTreeNode`, which runs only in a bucket of eight or more keys.

## Experiments

Each figure comes from a single-threaded microbenchmark of the changed class, in nanoseconds for
each row: the best of four repetitions (eight for the scan) in a JVM. Old and new JVMs alternated
three times on a shared machine that was also running unit tests, so small differences are noise.
**The statements above were not timed again, so the end-to-end gains are unknown.**

| Change | Benchmark | Old | New | Kept |
|---|---|---|---|---|
| Multiply the key's hash | Insert 200,000 consecutive int4 keys into `RowTable` | 1319, 1049, 963 | 546, 567, 652 | yes |
| | The same with int8 keys | 1085, 734, 1118 | 644, 631, 595 | |
| Copy through a reused buffer | Scan 100,000 flushed rows of 109 bytes | 256, 310, 250 | 201, 289, 207 | yes |
| Keep the current run out of the merge heap | Merge 200,000 ordered rows | 265, 233, 271 | 229, 199, 190 | no |
| | The same with random rows | 326, 207, 240 | 329, 272, 514 | |

**Hash.** `Key` used a bare CRC32C, and Java's hash maps choose a bucket by `h ^ (h >>> 16)`. Both
are linear over GF(2), and on the low bytes of a big-endian integer their composition loses rank.
One multiplication after the CRC removes the linearity. `RowCache` already had one.

| Consecutive keys | Buckets | Used before | Used after |
|---|---|---|---|
| 16,384 | 32,768 | 4,096 | 12,968 |
| 65,536 | 131,072 | 4,096 | 51,622 |
| 131,072 | 262,144 | 8,192 | 103,151 |

**Buffer.** `RocksIterator.key()` and `value()` allocate through JNI. `RowIterator` now has them
fill a 256-byte array, and allocates the result in Java. A longer key or value pays a second JNI
call, and each iterator allocates the buffer; neither cost was measured.

**Merge.** Comparing the current run with the top of the heap saves about 50 ns a row on ordered
input, which is about 1% of a load. It adds a comparison on random input, where all three runs were
slower. Reverted.

## Not tried

[Bulk writes](bulk-writes.md) later took up the first two.

- Bulk batches lock and version every key, although no other transaction can name their storage.
  Skipping that would remove `RowTable` from a load, but needs its own visibility rule.
- ADD PRIMARY KEY rewrites the table, because rows are stored in key order. It decodes, encodes and
  sorts every row again.
- Leaving bulk rows out of `RowCache`. It must still invalidate their buckets, which is a cache miss.
- Parallel scans. RocksDB's `Next` alone takes about 270 ns a row in the profile, so one thread cannot
  reach PostgreSQL's parallel GROUP BY.
- `oltp_read_write` and the work budget of inline statements were not profiled.
