# Ledger throughput

- Area: Benchmarks
- Decision: Early lock release, fewer event loops, and ZGC on large heaps, against a roofline
- Measured: CPU for each write transaction from about 1,700 µs to 670. With spread clients, from 23,200 writes a second to 34,000

## Problem

The goal is 40,000 write transactions a second with five nodes and pgbench on 32 cores: 800 µs of CPU for
each. The [baseline](baseline.md) spent about 1,700 µs.

## Roofline

A write transaction brings 9.25 round trips, its share of tracking reads included. On this virtual machine a
dependent load that misses the 1 MB L2 cache costs 170-230 ns even in an 8 MB array, so there is effectively no
L3, and waking an idle core needs an exit to the host. Both were worse than the paper estimate assumed.

| µs for each write transaction | Paper estimate | Baseline | 0.1.0 | With the write buffer | Floor here |
|---|---|---|---|---|---|
| pgbench | 260 with the server's round trips | 490-550 | 170-190 | 165-180 | 165 |
| Coordinator's event loops | 50 for execution | 770-870 | 290-330 | 275-320 | 125 in the kernel (42% of the profile), and about 60 |
| Replication and log, five nodes | 30 | 140-200 | 70 | 60-70 | 50 |
| Apply and compaction, five nodes | 300 | 270-350 | 190-230 | 115-145 | 100 |
| Total | 640 | about 1,700 | about 770 | about 670 | about 500 |

The scheduler leaves 15-20% of the host idle under any load that was tried, so the roofline is near 50,000.
The best run of 0.1.0 reached 37,405. With the [write buffer](write-buffer.md), runs of a few seconds between two
compactions reach 41,000 to 43,800. [The measurements of c58b583](measurements-c58b583.md#ledger-throughput) have the sustained figures.

## Experiments

Most rows are one run, on a host whose steal moved between runs, so differences under 10% mean little.
pgbench's own CPU for each transaction shows how slow the host was; "ratio" is the event loops' CPU over it.

| Change | Before | After | Verdict |
|---|---|---|---|
| No TLS on a loopback listener with no password | 14,865 a second; pgbench 445 µs | 17,654; 320 µs | Kept |
| 12 event loops instead of 32 | 17,654; loops 608 µs | 24,744; 450 µs | Kept, as 14 |
| 8 event loops | | 16,895, saturated | Too few |
| 8 pgbench threads instead of 32 | 24,744 | 27,748 | Used for the figures |
| Sorted apply batches | Followers 39-47 µs | 23-44 µs | Kept; see [row-store.md](row-store.md) |
| Row cache | Ratio 2.15 | 1.86-1.89 | Kept |
| Huge pages and a 6 GB initial heap | Ratio 1.87 | 1.79 | Within noise; not kept |
| Unpartitioned filters, 256 MB memtables | Ratio 1.87 | 1.67 | Not kept: a filter miss would load a megabyte once data exceeds the cache |
| Followers apply every 50 ms | Followers 26-28 µs | 19 µs | Not kept: 4% of the total, and follower reads would wait |

**TLS was a surprise.** libpq prefers TLS, the peer offers none, and Quorate offered a self-signed certificate
to everyone. It showed only when `SslHandler` turned up in the first profile.

**Allocation is flat.** About 28 KB for each transaction, and no site has 5% of it, so it was left.

### Early or late lock release

Built both ways, in the commit "Add switches for the throughput experiments", which the next one removes.

| Locks released | Default workload | p99 | `HOT_PERCENT=100` | p99 |
|---|---|---|---|---|
| When the commit is durable | 26,809 (steal 0.4%) | 126 ms | 7,635 (steal 0.2%) | 427 ms |
| When it is appended | 29,696 (steal 0.4%) | 28 ms | 12,969 (steal 13.5%); later 23,700 | 85 ms; later 9 ms |

Early release wins wherever a row is hot. Its price is the reply barrier: every read notes the newest undurable
commit that changed a column it reveals, and the reply waits for that commit. An update by primary key reveals
only that the row exists, so a queue of increments never waits for a disk.

### Shipping each statement, or the whole transaction at commit

In the same commit. Shipping at commit ran at 34,986 (steal 0.1%, ratio 1.86), against 29,696-33,330 for each
statement (ratio 1.79-1.89). The protocol threads saved 2-4 µs each. That is small because the events of many
transactions already share one message and one sync. Shipping each statement stays: it is the required mechanism,
and it spreads a large transaction's transfer over its run time.

### G1 or ZGC

| Alternating runs | G1 | ZGC |
|---|---|---|
| Steal 3-4% | 28,303, p99 27.6 ms | 28,227, p99 23.9 ms |
| Steal 1-2% | 31,615, p99 26.8 ms | 31,160, p99 25.6 ms |

Throughput is equal. G1 paused 7-11 ms in the steady state, but 105 ms on average during a bulk load on eight
cores, and up to 271 ms: over half the election timeout. So ZGC runs large heaps. G1 stays on small ones, where
compressed pointers decide whether a large transaction fits.

## Second round

A million shipments, 384 clients, eight pgbench threads, closed-loop runs of 6 to 20 s, and steal mostly under 0.4%.
Each figure is one run, in thousands of writes a second. A compaction in the run moves it by 15%, which hid more than one answer.

| Change | Without | With | Verdict |
|---|---|---|---|
| The write buffer | 32-35 | 41-42, and 32-36 during a compaction | Kept |
| No uniqueness lookup above a table's last key | 9.7% of the loops' profile | 5.1% | Kept |
| The row cache read without monitors | 1.6% of that profile | | Kept |
| Loops poll for 50 or 200 µs before they sleep | 35.1, 32.5 | 33.0, 35.4 | No gain: pgbench saved 14 µs, and the loops lost more |
| 12 or 16 event loops | | 39.2, 35.0 | One 6 s run each; the default stays 14 |
| 6 event loops | 33.5 | 21.7 | Too few; both runs were cold |
| 2 ms between commit groups, not 1 | 24.6, 27.9 | 29.2, 33.9 | Void, since the steal differed. It saved only 4 µs |
| Huge pages for the heap and malloc | 32.0-41.7 | 38.3-38.9 | Within noise |
| G1 with huge pages | 32.0-41.7 | 36.1-43.8 | Perhaps 8%, which does not pay for its pauses in a bulk load |
| Compaction under `SCHED_IDLE` | 35.3, 32.0 | 37.1, 35.1 | A busy neighbour could starve it into a write stall |
| One thread for each compaction, not four | 33.2, p99 27 ms (steal 2.7%) | 37.1, p99 20.4 ms | Kept |
| The same at a low priority | 37.1 | 37.7 | Within noise |
| 12 or 32 pgbench threads | 32-35 | 32-33, 27.5-31 | Eight are used |

All of the round together, in three alternating pairs of 10 s: 0.1.0 ran at 25.0 (steal 7.9%), 31.3 and 32.0, and the
new code at 35.7, 38.9 and 40.5.

The polling and spacing switches were a few lines each and were not kept in the history.

**The idle fifth of the host is not free capacity.** The guess behind polling was that it was. But a core that runs
ChaCha20 at 3.3 GB/s alone runs at 2.9, 2.8 and 2.5 when 16, 24 and 32 are busy, so a spinning core slows the others.

**Bursts matter more than means at a fixed rate.** Five replicas with four compaction threads each could take 20 cores.
At 30,200 writes a second, 5.6% of writes then took over 25 ms, and with one thread each there was no such burst.

### pgbench's start

pgbench prepares 21 statements for each client synchronously, after its schedule has started. With 48 clients to a thread
that is a backlog of 150 to 200 ms, which takes a second to drain near capacity. The first guess was the quorum round of
each Parse. [It is gone](session-forwarding.md#parse-without-a-quorum-round), Parse is now 0.7% of the server's CPU in
that second, and the backlog remains: it is the client's 1,000 round trips in a row. It is left in the figures, so a
fixed-rate run must be long enough for that second to be under 1% of it. An attempt to exclude it once had a broken
filter, and three rounds showed only the backlog.

More threads shorten it, but cost capacity. In 60 s runs, 320 clients on 10 threads carried 30,400 writes a second with a
median of 5 ms, a p99 of 40 to 47 ms and a p99.9 of 125 ms, which is about that backlog. On another host, 256 on 16 threads
halved the p99.9 but queued at 29,500, and 192 on 12 could not carry that rate. These runs kept no timeline, so how much
of their p99 is the start and how much is compaction is not known. Longer runs were not tried.

### Latency at 12,000 writes a second

The goal is a p99 of 5 ms. pgbench's means for the statements of a dispatch, at 12,000 a second:

| Statement | 14 event loops | 6 event loops |
|---|---|---|
| BEGIN and each of seven writes | 0.15-0.18 ms | 0.13-0.16 ms |
| The first read, which waits for a quorum to confirm the term | 0.59 | 0.53 |
| COMMIT | 1.55 | 1.51 |
| Sum | 3.4 | 3.1 |

A statement executes in about 20 µs. The rest is two wake-ups of idle virtual cores, and at this rate the loops spend 457 µs
on a transaction, not 300. A commit waits for the group in flight, and then for a sync on a disk that five replicas share.
With that mean, the p99 is about 8 ms. Pipelining removes seven round trips and gives 6.1 to 6.3 ms. Six loops made it
worse, at 7.5 ms. Skipping the first read's confirmation would let a deposed coordinator show stale rows, so it stays.

## Third round: spread clients

With local execution and clients on all five nodes. Figures are thousands of writes a second with 384 clients, from one
window of 6 s each, so differences under 8% mean little. The largest gain has [its own entry](shared-loops.md).

| µs for each write transaction | Before (23.2) | After (34.0) | Floor here |
|---|---|---|---|
| pgbench | 240 | about 180 | 165 |
| Event loops, five nodes | 650 | 435 | 300, their cost when one node has all the clients |
| Replication, log, apply and RocksDB, five nodes | 180 | 170 | 150 |

With 13 to 18% of the host idle, 42,000 needs about 650 µs in all. So the rest of the gap is in the loops: the hops to the
coordinator, and its validation.

| Change | Without | With | Verdict |
|---|---|---|---|
| Huge pages for compiled code and malloc, with four loops | 29.2 | 33.3 | Kept for nodes of 6 GiB or more. The two were not separated |
| Memtable blocks of up to 8 MiB, which malloc can back with huge pages | | | Kept, but not measured by itself |
| G1, whose heap can have huge pages too | 32.7, 34.0 | 34.7 | Not kept: its pauses in a bulk load remain |
| Commit groups and read rounds 2 ms apart | 32.7, 34.0 | 33.4 | No gain; it saves a fifth of the log writer |
| `SCHED_BATCH` for the loops, and 100 µs slices for the protocol, log and apply threads | 29.2, 33.6, 34.1 | 29.9, 35.8, 36.2 | Undecided: it always ran later in the cluster's life, and the repeat had 30% steal |
| Six pgbench threads instead of eight | 32.7, 34.7, 32.8 | 33.6, 36.8, 34.6 with 512 clients | A setting of the client |

Parallel apply and io_uring were not built. The applier uses a third of a core. Sends are 25 to 32% of the loops, but on
loopback a send includes the delivery and the client's wake-up, which io_uring would still do.

### The cost of the correctness fixes

The fixes for wrong results [take 1.2% of the server's CPU](cost-of-fixes.md). An earlier run had suggested more: with `quorate.local_execution = off`, spread clients committed 18,615
writes a second, about 12% under c58b583 in the adjacent run. That single run also includes the replay record and the memory budget.

## Figures before d28f5e9

These had a million shipments and `-Dquorate.sqlThreads=14`, on a host where PostgreSQL was slower than in the
[current comparison](measurements-version-3.md#ledger-throughput).

Clients send one statement to a round trip, and Quorate's are spread over all five nodes. These are three alternating rounds, in writes a
second, with the write p99 in milliseconds. A dagger marks a run with 8 to 20% steal; the others had under 1.5%.

| Load | System | Clients | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|---|
| pgbench, closed loop, 10-15 s | Quorate | 512 | 28,067 (45) | 29,769 (42) | 31,403 (39) |
| | Commit c58b583 | 384 | 16,865 (54) | 18,572 (48) | 9,094 (142)† |
| | PostgreSQL | 96 | 13,023 (16) | 14,687 (14) | 8,417 (25)† |
| pgbench, fixed rate, 60 s | Quorate | 264 | 21,982 (84) | 18,744 of 20,000 (3,418)† | 17,975 (533) |
| | PostgreSQL | 96 | 9,506 (23) | 10,502 (12) | 9,760 of 11,500 (11,550)† |
| JDBC, a thread for each client, 8 s | Quorate | 384 | 21,978 (35) | 16,476 (44)† | 22,808 (32) |
| | PostgreSQL | 96 | 13,229 (15) | 14,856 (13) | 14,907 (13) |
| JDBC, a single hot row, 5 s | Quorate | 256 | 18,691 (26) | 10,384 (45)† | 20,518 (27) |

With the default of six event loops, three closed-loop runs on another host of the same type gave 25,638, 27,824 and 24,224, at a p99 of 42 to 51 ms.
Six cost throughput, and [shorten a failover](measurements-version-3.md#34000-connections).

**The goals are missed.** In the table, the closed loop is 2.0 to 2.2 times PostgreSQL, not 3, and JDBC is 1.5 to 1.7 times, not 2.5. The goal itself is the highest fixed rate
with a p99 of at most 25 ms, queueing included, and none of the three rates that were tried met it. Over 34,000 connections, 12,000 a second had a p99 of
12 to 48 ms in each second.

```sh
THREADS=8 SYSTEMS=quorate QUORATE_CLIENTS=512 benchmarks/compare.sh 1 15
THREADS=12 SYSTEMS=quorate QUORATE_CLIENTS=264 QUORATE_RATE=27500 benchmarks/compare.sh 1 60
THREADS=32 SYSTEMS=postgresql POSTGRESQL_CLIENTS=96 benchmarks/compare.sh 1 12
```

## What is left

- **The kernel** is 45% of the event loops: one receive and one send for each statement.
- **The tracking read's seek** is 5% of them, and the lookup of a move's new event key 3.5%.
- **Updates that need no lock until commit.** A hot row is held across one or two client round trips, which caps a slow
  network and prolongs every overload. An update that returns only its row count could be checked at once and applied at
  commit. It was not built: a second writer would no longer wait, and a violated constraint would surface late.
- **First runs are slow.** The first run on each fresh machine had 8-18% steal. Touching 50 GB of memory beforehand removes
  that, so the host backs memory on first use. It is why ZGC gets a soft limit of a quarter of the heap.
