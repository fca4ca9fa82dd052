# The measurements up to version 3

- Area: Benchmarks
- Decision: The figures of the builds up to c8213dc3, which docs/performance.md replaced
- Measured: 17,800 to 19,900 ledger writes a second at a p99 of 50 to 54 ms, against PostgreSQL's 17,300 to 18,600

The commands are those of each figure's commit.

The workload and its drivers are described in [benchmarks/](../benchmarks/README.md). Unless a section
says otherwise, five nodes and the client share one 32-core AMD EPYC virtual machine with 125 GB of memory
and one disk, and the ledger has a million shipments. Quorate runs with default settings, strictly
serializable. One-host figures had `-Dquorate.sqlThreads=14`, unless they say otherwise; the default there is 6. The peer is tuned PostgreSQL 18 at READ COMMITTED, with commits durable on three of five.
The host is shared, so figures carry their CPU steal.

A figure that names no commit is from a build up to d28f5e9. The correctness fixes since then [cost 3 to 6%](cost-of-version-3.md) of the ledger's throughput.
In a transaction block, a lock also [waits for its previous holder's commit](bugs/read-after-lock-wait-misses-commit.md), so hot rows are slower than these figures.
A section that names commit c58b583 was measured before [local execution](../docs/sessions.md#local-execution), when the
coordinator ran every statement of a read-write transaction. [The journal](measurements-c58b583.md) has
that commit's individual runs.

## Ledger throughput

Commit 09e65ab1 with its defaults, and PostgreSQL 18.6, alternated on a ledger of 300,000 shipments. The clients use pgjdbc in a closed loop, and send
one statement to a round trip; Quorate's are spread over all five nodes. The figures are writes a second, with the write p99 in milliseconds.
Steal was under 1%, except for 2.9% in Quorate's third round.

| System | Clients | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| Quorate | 384 | 19,866 (50) | 19,511 (51) | 17,789 (54) |
| PostgreSQL | 48 | 10,503 (8) | 11,288 (7) | 11,585 (7) |
| | 96 | 17,629 (11) | 16,731 (12) | 16,648 (12) |
| | 144 | 18,568 (32) | 17,251 (42) | 17,778 (34) |
| | 256 | 16,923 (216) | 16,016 (214) | 16,291 (198) |

**The goals are missed.** Quorate's median is 1.1 times that of PostgreSQL at its best client count, not 2.5 to 3, and its latency is higher. The goal itself is the highest fixed rate
with a p99 of at most 25 ms, queueing included, and [none of the three rates that were tried](throughput.md#figures-before-d28f5e9) met it.
A third of the event loops' time is in the kernel's sockets, and [the rest is spread thinly](throughput.md#third-round-spread-clients).

```sh
DRIVER=jdbc SHIPMENTS=300000 WARMUP=20 QUORATE_CLIENTS=384 POSTGRESQL_CLIENTS=144 benchmarks/compare.sh 3 20
```

`QUORATE_RATE` sets a fixed rate, which counts tracking reads too, so writes are four fifths of it. A fixed rate needs about 60 s: a shorter run mostly misses a compaction, which costs about 15% while it
lasts, and its p99 includes [the backlog of pgbench's own start](throughput.md#pgbenchs-start).
The journal has [the figures of c58b583](measurements-c58b583.md#ledger-throughput) with all clients on the coordinator.

## Failover

Commit c58b583, `quorate bench failover`, with 256 clients spread over the nodes and 12,000 writes a second offered.
Steal was under 2% in most trials. Each cell is the median and the maximum in milliseconds.
No transaction failed for good.

| Fault | Trials | Write outage | Longest wait of a client | The same with queueing in the client |
|---|---|---|---|---|
| SIGKILL | 20 | 41, 93 | 471, 663 | 575, 1,034 |
| SIGKILL with a batch and 235 to 288 transactions in flight, and two followers over 10,000 events behind | 3 | 85, 112 | 1,106, 1,257 | 1,107, 1,257 |
| Pause, with the JDBC wrapper | 20 | 519, 552 | 1,094, 1,203 | 1,097, 1,289 |
| Pause, with stock pgjdbc and `socketTimeout=1` | 3 | 536, 553 | 1,077, 1,147 | 1,078, 1,147 |
| Switchover, which interrupted no transaction | 20 | 20, 105 | 70, 283 | 70, 891 |

With the laggards, the takeover took 114 to 130 ms from the election to the first commit.

**Two goals are missed.** A switchover delayed a transaction by more than 200 ms in 2 of 20 trials, or 5 with queueing.
After a kill, p99 was back under 25 ms within 3 s in 1 of 20. A successor that has never coordinated must compile its
write path, while this load already keeps 70% of the host busy.

![Acknowledged writes and their p99 around one SIGKILL of the coordinator](images/failover.svg)

### The loss of a zone

`RATE=1600 CLIENTS=600 SHIPMENTS=100000 MEMORY=1500m benchmarks/zones.sh`, one trial each, with five nodes, their proxies and the clients on 12 shared cores.
The zone's processes are paused, so its connections stay open. The surviving zones' clients make about 950 writes a second. No transaction failed or was lost.

| Round trip between zones | Median write | Longest delay of a surviving client, in ms: a zone of one is lost | Of two | Of two, with the coordinator |
|---|---|---|---|---|
| 1 ms | 10 to 67 ms | 1,206 | 132 | 1,056 |
| 30 ms | 67 to 79 ms | 197 | 251 | 1,269 |
| 80 ms | 170 to 184 ms | 624 | 602 | 1,714 |

The first cell is the first trial of its cluster, on a host with three runnable threads for each core; its write outage was 61 ms.

### One slow replica

Commit c58b583, `benchmarks/replicas.sh slow 3 8`: the range of the write p99 on the other four nodes, over three rounds
at 0.5% steal.

| The fifth node | Write p99, ms |
|---|---|
| Is healthy | 12.1-23.9 |
| Takes 200 ms for a sync | 18.6-25.4 |
| Runs a tenth of the time | 11.6-19.8 |
| Reads its sockets 100 ms late | 10.6-16.6 |

**With slow syncs, the goal of under 10% is missed here**, where that node's larger writes share the others' disk.
On [separate machines](measurements-c58b583.md#a-slow-machine), a slow disk has no visible effect.

### Heavy batches

At c58b583, `benchmarks/replicas.sh batch` caused no election in ten minutes of 20 batches a second, beside 193 loads,
index builds and rewrites of 500,000 rows.
A much larger load on saturated cores [did cause one](#data-larger-than-memory).

## 34,000 connections

An idle TLS connection costs about 6 KB of heap and 5 to 19 KB of native memory.

`DRIVER=lightweight benchmarks/connections.sh 6800 15000 7 kill` offers 12,000 writes a second, and kills the coordinator in the middle of a batch. The clients use TLS and SCRAM, and send
one statement to a round trip. Their [built-in driver](../benchmarks/README.md#34000-connections) gives a node the work of pgjdbc with `prepareThreshold=1` and
`assumeMinServerVersion=9.0`, which is less than pgjdbc's defaults do. The delay includes queueing, reconnection and retries.

With pgjdbc, whose logins and compilation take half of the host, `DRIVER=jdbc benchmarks/connections.sh 6800 10000 7 kill` offers 8,000.
Each cell has every trial, sorted.

| Machines | Driver | Steal | Longest delay of a client, s | Longest wait on a node, s |
|---|---|---|---|---|
| One host, at d26067fc | Built-in | Up to 4.4% | 2.3, 2.5, 2.6, 2.6, 2.7, 2.7, 2.7, 2.9, **4.1, 4.2** | 1.0, 1.2, 1.3, 1.3, 1.4, 1.6, 1.6, 1.7, 1.7, 2.3 |
| The same | pgjdbc | Up to 4.5% | **5.8, 6.1, 6.1, 6.2, 6.4, 6.4, 6.5, 6.6, 8.5, 8.6** | 1.9, 2.0, 2.0, 2.2, 2.4, 2.5, **3.1, 3.5, 3.6, 3.7** |
| [Five machines](#five-machines), four client machines | Built-in | Up to 20% | 2.4, 2.9, **6.2** | Not measured |
| The same, with `-Xms4000m -XX:+AlwaysPreTouch` on the nodes | Built-in | Up to 20% | 2.6, 2.9, 2.96, **3.4, 3.4** | Not measured |

**The promise of 3 s does not hold in every trial, and with pgjdbc it held in none.** The longest waits are those of the dead node's clients, which lose up to a second before they notice, and then
log in to nodes that have a backlog. On one host, each trial had one election, a write outage of 0.03 to 0.34 s and no failed transaction.
[The journal](reconnect-storm.md#from-nine-seconds-to-under-three) has the causes.

## Five machines

Five 8-core virtual machines run the nodes with `--memory 12g`, and six more run pgbench. The round trip is
3 ms or more, and the network's tunnels use the machines' own cores. The machines differ in speed by up to a factor of two,
so only adjacent runs compare, and the coordinator and the primary were not always on the same one.

The clients send one statement to a round trip, without TLS, and are spread over all nodes. Each row has three alternating closed-loop runs of
10 s after 8 s of warm-up, at 0 to 9% steal. No Quorate transaction failed or was retried, and the invariants held at the end.

| System | Clients | Writes a second | p99, ms |
|---|---|---|---|
| Quorate | 3,000 | 20,699; 19,621; 21,048 | 223-263 |
| Quorate, `HOT_PERCENT=100` | 3,000 | 19,194; 21,024; 21,678 | 194-254 |
| Commit c58b583 | 1,200 | 6,488; 7,788; 7,917 | 771-1,728 |
| PostgreSQL | 384 | 2,919; 3,290; 3,195 | 377-1,065 |
| Quorate at READ COMMITTED (steal not recorded) | 1,200 | 7,753; 7,245; 8,505 | 1,918-2,674 |
| Commit c58b583, the same | 1,200 | 4,470; 3,480; 4,270 | 2,581-4,800 |

PostgreSQL, c58b583 and READ COMMITTED hold the locks of hot rows across round trips, so their rate depends on this slow network.

Learners that take sessions do not add write throughput here. With 3,000 clients, two learners gave 19,520 and 19,324, and four gave
19,526 and 18,727. With two learners that took no sessions, it was 18,752.

## Data larger than memory

110 million shipments are 50 GB of rows, and 8,600 MiB on each replica's disk after the load. They ran on [five machines](#five-machines)
with `--memory 3g` and otherwise default settings. That gives 727 MiB of caches and memtables. A control group, whose limit followed the
process's size, held the page cache under 990 MiB, so that both were a fifth of the data. Two 6-core machines each ran this, over TLS and spread over all nodes:

```sh
bin/quorate bench run --clients 1200 --protocol pipelined --retain-shipments 30000 --shared --skip-invariants \
    -p prepareThreshold=1 --warmup 40 --seconds 1980
```

A third of the writes are purges, and one of the two also ran a batch a second. The loop is closed, because an offered 12,000 writes a second
left a growing backlog. `benchmarks/large-data.sh` runs such a load on one host.

| One run of 30 minutes, at 1-5% mean steal | Result |
|---|---|
| Writes a second | 10,116, beside 2,534 reads; 8,650 to 11,700 over periods of two minutes |
| p50 and p99, in the median second | 210 and 510 ms. The worst second's p99 was 1,045 ms |
| Retries, failures and elections | None |
| The coordinator's resident memory | 2,425 MiB at first, and 2,810-2,870 from minute 14 on |
| A follower's | 1,230-1,780 MiB. Each rose by about 200 MiB over the run, most of it in the first half |
| Log size | 609-641 MiB, constant on each node |
| Row files | 8,900-13,300 MiB, depending on pending compaction |
| Disk reads | 2,100-2,200 a second on each node, in 0.2 ms |

**The goal of 12,000 writes a second at a p99 of 25 ms is missed on these machines.** The coordinator's eight cores are 88% busy, of which
the network's tunnels take about 1.5. The latency is the network's: these single runs of 20 s compare the same load on data that fits in memory.

| Load | 110 million shipments | 300,000 shipments | The coordinator's steal |
|---|---|---|---|
| 4,000 writes a second: p50 and p99 | 51 and 96 ms | 47 and 90 ms | 17%, 14% |
| 2,400 clients in a closed loop: writes a second | 11,500 | 15,500 | 3%, 4% |

| Event | Result |
|---|---|
| Load, with `--memory 16g` and no limit | 1,095 s, with one election that the loader did not notice. The coordinator's files peaked at 17,200 MiB |
| Restart of all nodes, until all are ready | 4-7 s |
| SIGKILL of the coordinator at the end of that run | Outage 110 ms. **The longest wait was 3.4 s**, with the cluster saturated and its successor cold |
| Restart of that node under that load, until it has caught up | 11 s |
| Rebuild of an empty replica under that load | 82 s |
| Afterwards | No transaction failed, every acknowledged one was stored, and the ledger's invariants held |

[journal/large-data.md](large-data.md#five-machines-with-local-execution) has the profile and the experiments.

## Other workloads

`benchmarks/compare-workloads.sh` and `benchmarks/contention.sh` have these workloads. Here their clients are spread over five nodes, and
Quorate alternates with its previous release, c58b583, on three hosts. Each cell has three runs of 3 or 4 s, after up to 13 s of warm-up.

| Transactions a second | Clients | Quorate | c58b583 | Steal: Quorate; c58b583 |
|---|---|---|---|---|
| Point reads | 128 | 125,826; 125,833; 118,384 | 90,650; 99,154; 82,508 | 0, 10, 8%; 0, 0, 4% |
| TPC-B, scale 30 | 128 | 22,678; 8,125; 10,575 | 17,189; 18,538; 12,501 | The same |
| One row, updated in a transaction block | 32 | 12,485; 8,492; 12,891 | 1,697; 1,908; 1,487 | Just after those |
| Priority queue, claimed in a transaction block | 32 | 3,101; 2,070; 3,016 | 5,423; 5,781; 5,509 | Just after those |
| Queue with SKIP LOCKED and deletes | 32 | 7,348; 7,621; 8,114 | 6,955; 7,932; 7,503 | 3, 1, 1%; 1, 2, 1% |
| The same with priorities | 32 | 6,417; 6,561; 7,062 | 6,691; 7,657; 7,084 | The same |
| Order entry, with composite and foreign keys | 128 | 5,037; 8,174; 7,855 | 6,869; 7,733; 9,271 | 15, 2, 2%; 9, 7, 2% |
| sysbench `oltp_read_write`, uniform keys | 128 | 3,489; 4,417; 5,647 | 4,614; 4,694; 5,031 | 12, 4, 1%; 11, 7, 1% |

**The goal of losing no more than 5%, and retrying no more than another 1%, is missed.**

- The priority queue in a transaction block loses 45%, and 33 to 36% of its transactions are retried, against none. A serializable worker now
  [fails if it missed a more urgent job](skip-locked.md). At READ COMMITTED it takes no retry. The other workloads' retries are unchanged.
- Order entry loses 12 to 15% at equal steal, and the autocommit priority queue 7% in the median.
- TPC-B and sysbench vary with steal by more than the goal. Their quietest pairs gain 32% and 12%.

In sysbench, 10% of the transactions are retried, because their range reads are serializable. With its default, skewed keys
and 64 clients, each commit takes three retries, against eight to ten in PostgreSQL at SERIALIZABLE. Run such a workload at
READ COMMITTED, where it takes none. The journal has [these workloads beside PostgreSQL](measurements-c58b583.md#other-workloads), at c58b583.

### Contended writes

[Two applications](../benchmarks/contended/schema.sql) use the statements whose replies wait for real locks: upserts, savepoints, `RETURNING` and
locking reads. `benchmarks/compare-contended.sh` runs them, with 128 spread clients on Quorate and 64 on PostgreSQL. These are transactions a second
in three alternating runs of 4 s. Steal was under 0.5% in the first and third, and 16% and 26% in the second.

| Application | Isolation | Quorate | PostgreSQL | Ratio in the quiet runs |
|---|---|---|---|---|
| Checkout | SERIALIZABLE | 18,891; 8,234; 18,396 | 3,232; 1,553; 3,083, with 53-64% retried | 5.8-6.0 |
| Checkout | READ COMMITTED | 17,540; 8,650; 14,001 | 6,124; 2,216; 5,955 | 2.4-2.9 |
| Metering | SERIALIZABLE | 14,054; 12,389; 14,063 | 10,340; 4,080; 10,172, with 5-8% retried | 1.4 |
| Metering | READ COMMITTED | 14,447; 7,112; 13,952 | 12,646; 4,644; 11,164 | 1.1-1.2 |

Quorate retried nothing. **Metering misses the goal of twice PostgreSQL.** It reads a tenant's credit with `RETURNING`, so both systems hold
that row for five more round trips, and 256 or 512 clients gain nothing. On [five machines](five-machines.md#after-local-execution),
where each hop takes 3 ms, READ COMMITTED reaches only 0.5 to 0.6 times PostgreSQL.

With every ledger write crediting one account, `quorate bench run --single-hot-row` gave these single runs of 5 s, with no retry:

| Spread clients | Writes a second | p99 | Steal |
|---|---|---|---|
| 128 | 16,933 | 15 ms | 0.1% |
| 384 | 9,799 | 113 ms | 31% |
| 1,024 | 20,739 | 113 ms | 0.4% |

### Queries

Commit c58b583, `benchmarks/queries/queries.sh` on a million orders and three million items, all cached. One node and one
PostgreSQL 18 server alternated on 18 cores at 0.2% steal, each with `work_mem` at 16 MB and up to nine helpers.
Each cell is the best and worst of three rounds, in milliseconds. Over the suite's first 34 reports, the
median ratio is 1.0; the table includes the three worst.

| Report | Quorate | PostgreSQL |
|---|---|---|
| `count(*)` of 3 million rows | 93-116 | 66-67 |
| Filter and sum them | 210-222 | 174-183 |
| 1 million rows into 3 groups | 95-104 | 118-124 |
| 3 million rows into 20,000 groups | 515-616 | 211-289 |
| 3 million rows into 1 million groups | 451-481 | 1,115-2,538 |
| Top 10 of 1 million | 70-76 | 76-93 |
| Sort 1 million by text | 1,556-1,845 | 1,033-1,250 |
| jsonb containment on 20,000 rows | 23-32 | 6-12 |
| Join 1 million to 100,000 rows | 202-280 | 292-303 |
| The same as a full join, timed with serial probes (the default is parallel) | 852-996 | 156-201 |
| Join of five tables | 943-1,158 | 582-688 |
| NOT EXISTS, 1 million by 1 million | 192-198 | 611-701 |
| `row_number()` in 90,000 partitions | 1,106-1,796 | 1,851-2,145 |
| Return 1 million rows | 685-963 | 975-1,084 |

Quorate gets there with more threads: on one, a scan costs 0.15 to 0.5 µs a row, several times PostgreSQL's.
Queries that read under 400 rows take about as long as in PostgreSQL once the JIT has compiled them, and 1 to 4 ms
before. Those that read a few thousand take two to seven times as long, which is 2 to 10 ms.

Reports compete with transactions for cores. Run many at once on a follower or a learner.

## Bulk writes

Single runs on five nodes, from commit c58b583. Those on 18 cores had `--memory 8g` and 0.1-1.2% steal.
`benchmarks/bulk.sh` repeats these beside PostgreSQL, and [benchmarks/](../benchmarks/README.md#bulk-writes-and-schema-changes) compares 16 more operations.

| Workload | Quorate | PostgreSQL | Cores |
|---|---|---|---|
| `pgbench -i`, 3 million rows | 9.1 s | 3.1 s | 32 |
| Index on them, in key order | 2.8 s | 1.0 s | 32 |
| Index on them, in random order | 4.4 s | | 18 |
| Ledger load, 2 million shipments | 20 s | | 18 |

The runs on 18 cores scanned with four helper threads, not the default eleven.
A table is stored in key order, so `pgbench -i`, which adds the primary key last, writes its rows twice.
