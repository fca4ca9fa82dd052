# One memory budget

- Area: Sessions and clients
- Decision: One budget that fails its largest consumer
- Measured: Peak resident memory at `--memory 2g` from 2,240 MiB to 1,848

## Problem

Seven guards each had a share of the heap, and the shares added up to over 140%. Plans, read sets, the merge buffers of
sorts, rows of many medium values and buffered input were in none of them. One UPDATE over 10 MB of tables kept three
arrays for each of 1,024 recorded scans, and ended three coordinators in turn. `--memory` was no limit either.

All figures below are single runs on a shared 32-core host, at load averages of 35 to 210. Sizes and counts mean
something there; latencies mostly do not.

## Options

| Option | Why not, or why |
|---|---|
| Smaller shares that add up to 60% | The largest transaction would shrink to a fraction of its size on an otherwise idle node |
| One counter, and refuse whoever asks last | The ledger's batch fails while an idle 450 MB transaction keeps its memory |
| Wait for memory | A transaction that waits holds locks, and the budget would need deadlock detection |
| Ask the collector (`System.gc()`, as `HeapGuard` did) | A full collection of 1 GB took 200 to 340 ms, against an election timeout of 500 |
| **One budget that sheds its largest consumer** | Chosen. A request never waits: it is granted from a reserve while the victim unwinds |

Size alone is the wrong order when a thousand stalled readers hold 1 MB each, because the 6 MB batch is then the largest.
So a small request also sheds what has been idle for a second. A large one does not, or one runaway query would close
every cursor before it failed.

Short work stays under allowances and touches nothing shared. Their sum is not bounded by the budget, which is one
reason to watch the heap as well.

## Watching the heap

**First attempt, wrong:** fail long statements when a collection leaves the heap over 80% full. An ordinary
`bench load` at `2g` failed twice in two runs. G1's young collections left 857 of 1,024 MiB, and the next remark left 675, and later 519:
what a young collection leaves includes old garbage. Now long statements first wait, which gives marking time and tells
garbage from live data, and fail only after 4 s and 8 collections, or at 94%.

That does not prevent every full collection. With the host saturated, marking fell behind promotion, and a coordinator had three in
one sequence of heavy loads, of 214 to 336 ms.

## What is hard to count

| Consumer | First attempt | Now |
|---|---|---|
| Plans | | What planning allocated on its thread. It is an upper bound that needs no walk of the plan. An evicted plan stays weakly reachable, or one that is too large to cache would be made twice for each execution |
| Read sets | Each scan charged that figure for its plan. A five-line query was charged about 4 MB, so two of them merged the transaction's reads, which risks false conflicts | The condition's own nodes and constants, the parameters, and the outer values |
| Wide rows | Summing values as a row is computed missed 1,600 folded `repeat('x', 120000)`, which are in the plan. Only the heap monitor stopped them, after 12 s | Folded constants add up too |
| Aggregates | An allowance of 64 KiB for each operator. 1,500 `string_agg` of 60 KB reached a full collection | One allowance for the statement |
| Sort runs | | The runs of a level share one file, and a merge reserves a block for each |

## The hang after 4,000 pipelining clients

Every event loop was asleep in `Bits.reserveMemory`. At the limit of direct memory the JDK collects and sleeps for half
a second for each allocation, and `/health` asked only the protocol thread. A connection now reads 16 KiB ahead unless
memory is plentiful. At `1g`, resident memory during the load went from 899 to 485 MiB, about half of the sessions got 53200, and
the first write afterwards succeeded, where none had in 29 s. `SqlWatchdog` covers other causes.

`TCP_USER_TIMEOUT` is the usual cure for a vanished client with unacknowledged data. Linux also applies it to a live
client that keeps its window closed, such as a slow export, so `AcknowledgmentMonitor` reads `TCP_INFO` instead. The
lock of such a client was released after 33 s instead of 945.

## Native memory

One node at `--memory 2g`, with 5 million shipments (2.2 GB), uniform reads, and the heap touched in advance:

| Build | Heap, MiB | Row store | Other resident memory, every 15 s | Peak |
|---|---|---|---|---|
| Before, straight after the load | 1,228 | 614 | 910, 943, 954, 961, 966, 971, 976, 978, 1,011 | 2,240 |
| With a fixed mmap threshold, restarted | 1,228 | 614 | 597, 795, 852, 839, 856, 879, 911, 918, 959 | 2,188 |
| Now | 1,024 | 399 | 673, 695, 729, 728, 740, 720, 737, 723, 730, 742, 818 | 1,848 |

The old 10% for the JVM was a wrong guess: G1's tables alone are 105 MiB, and Netty keeps its pool at its peak, 190 MiB
after 400 stalled readers and the pipelines. A first allowance of 220 MiB reached 2,021 MiB under those loads, so it is 320.
The mmap threshold slows the growth and does not end it. Periodic trimming [was too slow](large-data.md#native-memory), so the
process trims only past 94% of its limit; what that gains was not measured by itself. None of this ran in a control
group, where the kernel's socket buffers and the page cache count too.

## The catalog

A follower found a schema change by scanning every catalog key. Each change now writes its predecessor's stamp and the
changed OIDs to a ring of 4,096 keys, and a node walks back to a catalog that it has. A list in the stamp itself would have
needed no new keys, but a migration of a hundred statements would have overflowed it. With 6,000 tables and two DDL transactions a second,
a follower's read p99 was 42 ms, against 17 without DDL. `DROP` still looks at every table's defaults and checks, in memory.

## Cost

Two single nodes, without and with the budget, ran the ledger side by side at 2,500 transactions a second and `--memory 8g`.
In four intervals of 20 s, the SQL threads used 2,053, 1,789, 1,832 and 2,049 clock ticks without it, and 2,024, 1,932,
1,791 and 2,042 with it: 0.9% more. The whole process used 3.8% more, and more in each interval. The fixed mmap
threshold was the suspect, so a second run of 60 s added a node with a threshold of 32 MiB:

| Clock ticks | SQL threads | RocksDB's threads | All threads |
|---|---|---|---|
| Without the budget | 7,457 | 32 | 10,029 |
| With it | 7,463 | 185 | 10,178 |
| With it, and the high threshold | 7,281 | 198 | 10,016 |

There the difference was RocksDB's background work, which depends on when a memtable of random size fills. The threshold may cost
2%, which one run cannot tell from noise.

Throughput was measured later, on 32 cores with nothing else running: five nodes, 256 clients in a closed loop, 300,000 shipments, and 22 s after a warm-up of 15.
The baseline was commit 91f97cb6 with every hook removed: reservations, the watchdog, the trimmer, the malloc thresholds, the rounds of tasks and the window of large events.

| Writes a second, alternating | 1 | 2 | 3 | 4 | 5 | Median |
|---|---|---|---|---|---|---|
| Without | 19,416 | 21,505 | 22,125 | 22,462 | 20,791 | 21,505 |
| With | 21,407 | 21,587 | 21,328 | 20,982 | 11,501 | 21,328 |

The last run had 22% steal, and the others at most 0.2%. The medians differ by 0.8%, but the pairs range from +10% to -7%, so five runs cannot exclude 2%.
A profile at 3,000 transactions a second put 1.5% of the Java samples in the hooks. The largest were the thread-local of `StatementMemory`, at 0.4%, and taking tasks, at 0.3%.
Neither was reduced.

## Left

- [Pacing](overload-pacing.md) has since replaced the wait at 80%, and ended the elections that 600 concurrent `SELECT DISTINCT` caused.
- A follower's buffers of undecided transactions, and requests that are queued on the coordinator for forwarded
  pipelines, are not in the budget. Neither is the direct memory of forwarding channels.
- The parser has no point at which it waits for the collector.
