# The first measurements of version 4

- Area: Benchmarks
- Decision: The figures of the builds from ba47c65f to 63932afe, which docs/performance.md replaced
- Measured: 22,100 to 24,900 ledger writes a second with four cores for each server, against PostgreSQL's 4,200 to 4,300

The commands are those of each figure's commit.

## Ledger throughput

The ledger starts with a million shipments. Clients send one statement to a round trip, without TLS, and a 5,000-row batch runs each second.
The figures count write transactions; a quarter as many reads run beside them.

These are all the runs of one session on one machine, at commit 63932afe, with pgbench unless a row says otherwise. The invariants held on each cluster. Steal was under 1% unless it is given.
PostgreSQL ran only closed loops.

| Four cores for each server | Clients | Load | Seconds | Writes a second (p99, ms) |
|---|---|---|---|---|
| Quorate, on the followers | 256 | Closed loop | 8-10 | 22,118 (20.0); 24,909 (17.4); 24,348 (18.5) |
| | 384 | Fixed rate | 60 | 19,472 (22.7) |
| | 384 | Fixed rate | 120 | 19,030 (32.5), 2.3% steal |
| The same at READ COMMITTED | 256 | Closed loop | 8 | 18,700 (27.1); 17,254 (31.4) |
| The same with pgjdbc | 384 | Fixed rate of 16,809 | 15 | 16,537 (28.2), 6.7% steal |
| Quorate, on all five nodes | 320 | Closed loop | 8 | 21,779 (27.4) |
| | 400 | Fixed rate | 15 | 17,468 (19.5) |
| The same with pgjdbc | 400 | Fixed rate | 15 | 16,139 (25.9), 2.6% steal |
| PostgreSQL | 24 | Closed loop | 8 | 4,005 (11.9); 3,848 (11.7) |
| | 48 | Closed loop | 8 | 4,172 (24.4); 4,336 (23.2) |
| | 96 | Closed loop | 8 | 4,145 (56.9) |
| The same with pgjdbc | 32 | Closed loop | 8 | 4,026 (15.8) |
| Commit 7c5c2f1, on the coordinator | 64 | Closed loop | 8 | 6,348 (22.1) |
| Commit 7c5c2f1, on all five nodes | 128 | Closed loop | 8 | 9,231 (32.8) |

| All cores shared | Clients | Load | Seconds | Writes a second (p99, ms) |
|---|---|---|---|---|
| Quorate, on the followers | 320 | Closed loop | 8 | 26,448 (21.8) |
| | 448 | Fixed rate | 20 | 21,139 (87.0), 5.1% steal |
| PostgreSQL | 96 | Closed loop | 8 | 12,068 (16.3), 2.7% steal |
| | 144 | Closed loop | 8 | 12,242 (27.3), 2.1% steal |

**The goal of six times PostgreSQL, at a fixed rate for five minutes within a p99 of 25 ms, is missed.** The best such run is 4.5 times, for one minute. With shared cores, only the closed loop reaches the goal of twice PostgreSQL.
READ COMMITTED is 15 to 30% slower than the default. The followers are the limit, and [the journal](loop-affinity.md#remaining-bottlenecks) ranks their costs.
This command compares the two systems on one machine, in a closed loop and then at 85% of its rate:

```sh
NODE_CORES=4 THREADS=6 QUORATE_RUNS='hosts=followers,clients=256 hosts=followers,clients=384,rate=85%,seconds=300' POSTGRESQL_RUNS='clients=24 clients=48' benchmarks/compare.sh 3 8
```

## 34,000 connections

An idle TLS connection costs about 6 KB of heap and 5 to 19 KB of native memory.

[`freight.sh`](../benchmarks/README.md#the-whole-load) ran at commit 63932afe with 110 million shipments, all in the page cache, and 34,000 pgjdbc connections with TLS and SCRAM.
They offer 12,000 writes, 3,000 reads and one batch a second. Times include queueing, reconnection and retries.

```sh
CLIENT_NODES=avoid-coordinator CLIENT_JAVA_OPTIONS='-Xmx5g -Xms5g -XX:+AlwaysPreTouch' WARMUP_SECONDS=110 benchmarks/freight.sh steady
```

| One run each, with no steal | Duration | Writes a second | p50, p99, p99.9 in ms | Largest compaction backlog, first and last |
|---|---|---|---|---|
| All cores shared | 10 minutes | 12,000 | 12.0, **38.5**, 69 | 7,388 and 1,493 MiB |
| `NODE_CORES=5`, and four carrier threads for each client process | 3 minutes | 12,010 | 8.7, 24.3, 63 | 1,245 and 1,680 MiB |

**The goal of a p99 of 25 ms for ten minutes is missed.** The load takes 24 cores, of which event loops have 11.7 and clients 6.7. The p99 rises with compaction and with the loops' waits for a core.
A follower's resident memory rose from 5,400-6,700 MiB to 8,100-8,600 while its block cache filled, and by up to 500 MiB more in the last five minutes.

| Fault, during a batch | Clients | Trials | Longest delay of a client, s | Longest wait on a node, s |
|---|---|---|---|---|
| SIGKILL of the coordinator | Avoid it | 10 | 0.18-0.49 | Up to 0.9 |
| Its restart, and the switchover back | Avoid it | 10 | 0.44-**1.65** | Up to 1.4 |
| A pause of the coordinator | Avoid it | 10 | 0.94-1.29 | Up to 1.4 |
| SIGKILL of a follower | Avoid the coordinator | 2 | **8.4, 13.2** | 1.7, **2.5** |
| SIGKILL of the coordinator | On all nodes | 1 | **5.5** | 1.4 |
| SIGKILL of a follower | On all nodes | 1 | **8.2** | 1.9 |

**The promise of 3 s does not hold when a node with clients dies**, since thousands of logins then compete with the load for the host's cores. No transaction failed in these trials, and each acknowledged one was stored.

| Isolation, one run each | Capacity, with 1,000 connections | Committed at four times that, over 20 s | Longest wait on a node, s |
|---|---|---|---|
| Default | 19,964 | 20,627, or 103% | 2.4 |
| READ COMMITTED | **12,683** | 10,031, or **79%** | 2.0 |

READ COMMITTED misses the goals of 85% of the default's capacity, and of 80% in an overload. It holds hot rows across a client's round trip. [The journal](whole-load.md) has the details.

## Scale-out

Five voters, ten learners and ten client machines, each with 8 AMD EPYC cores, run [`machines.sh`](../benchmarks/README.md#learners-and-separate-machines) over TLS, with 600 clients for each node but the coordinator.
The network takes up to two cores of each machine, and some machines lose half their time to steal, which explains the spread of these closed-loop runs of 9 s.

| Learners with sessions | Writes a second | p99, ms |
|---|---|---|
| 0 | 11,960; 16,066; 13,747 | 426-598 |
| 5 | 23,210; 28,163; 15,741 | 519-1,006 |
| 10 | 40,679; 25,457; 19,323 | 674-1,054 |

The limit is the coordinator's CPU, at about 200 µs a write. Under 100,000 connections and 20,000 writes a second, the loss of a zone lost no acknowledged commit,
but clients waited 25 to 40 s. On one host with two cores a node, six learners give 1.7 to 2.7 times the reads, and 0.9 to 1.4 times the writes.
A replica applies 233,000 to 256,000 transactions a second from a recorded log of 800,000, on 8 cores. [The journal](scale-out.md) has each run.

## Queries

`benchmarks/queries/queries.sh` on a million orders and three million items, at commit 223849ca. One node with `--memory 8g` and one PostgreSQL server alternate on four cores of a busy host, each with `work_mem` at 16 MB.
All 87 results agree. In the median, Quorate takes 2.9 times as long for the 33 queries that PostgreSQL answers within 10 ms, and 1.8 times for the other 54.
Each cell is the best and worst of three rounds, in milliseconds, and the table includes the two worst ratios.

| Query | Quorate | PostgreSQL |
|---|---|---|
| An order with its items | 2.07-3.76 | 0.58-0.71 |
| A page at an offset | 14-21 | 0.86-1.45 |
| `count(*)` of 3 million rows | 520-767 | 89-139 |
| Filter and sum them | 640-1,046 | 168-190 |
| 3 million rows into 20,000 groups | 1,299-1,443 | 233-291 |
| Top 10 of 1 million | 369-491 | 81-102 |
| Sort 1 million by text | 1,650-1,807 | 900-1,023 |
| Join to a small table | 561-636 | 188-229 |
| Join of five tables | 11,824-18,066 | 392-425 |
| NOT EXISTS, 1 million by 1 million | 463-505 | 441-465 |
| `row_number()` in partitions | 1,715-2,168 | 1,816-2,010 |
| Return 1 million rows | 949-1,189 | 750-893 |

The join of five tables has two plans of similar estimated cost, because the planner expects ten rows from each index lookup that returns 100 or 150. After another load of the same rows, it chose the other plan, which takes 1.4 to 1.9 s.

Reports compete with transactions for cores, so run many at once on a follower or a learner.

## Bulk writes

**Loads and index builds miss the goal of PostgreSQL's speed.** These are single runs of `benchmarks/bulk.sh 1 pgbench` on fresh clusters, against PostgreSQL 15, with the code of commit da8db104.
[benchmarks/](../benchmarks/README.md#bulk-writes-and-schema-changes) compares 16 more operations on an earlier build. A parallel `pg_restore` is not measured.

| Workload | Quorate | PostgreSQL |
|---|---|---|
| `pgbench -i`, 3 million rows | 8.9 s | 3.4 s |
| Index on them, in key order | 2.3 s | 1.1 s |
| Index on them, in random order | 2.4 s | 1.2 s |

A table is stored in key order, so `pgbench -i`, which adds the primary key last, writes its rows twice.

`benchmarks/growth.sh SHIPMENTS` times one node. These are single runs on four cores of a busy host, with builds just before commit 5664d5d6. They differ in memory and in their loads, so they show only the trend.

| Operation | 11 million shipments (5 GB), `--memory 8g` | 110 million (50 GB), `--memory 12g` |
|---|---|---|
| Load | 126 s, all tables at once, beside a build | 650 s, one table at a time (`--jobs 1`) |
| Row files | 944 MiB | 8,418 MiB |
| Start after a kill | 7.3 s | 7.7 s |
| Backup | 17 s | 55 s |
| `quorate verify` | 63 s | 512 s |
| Rebuild of a replica | 11 s | 59 s |
| `DROP TABLE` | 0.17 s | 0.10 s |

An idle node [did not free the dropped tables' space](../docs/known-issues.md) within minutes.

A ledger with 101 partitions of events ran closed-loop for 16 s, with all five nodes and 64 clients on four cores. It committed 1,344 writes a second, and the plain ledger 1,168 and 1,318.
**With a partition added and dropped every two seconds, it misses the goal of 10%:** 477, 749 and 1,105, at a p99 of 315 to 655 ms against 103 to 163 ms. The warm-up had no schema change, and the JIT compilers took more CPU in these runs.
A kill of the coordinator was not tried with partitions. The command is `WRITE_RATE=0 benchmarks/partitions.sh steady`.

## Logical replication

Commit ba47c65f, `--memory 6g`, a ledger of 50,000 shipments, and runs of 5 s. The publication has all tables, and Quorate's slot is read on a follower.
The last column is from another, busy machine, at a tenth of the load, so its backlog has more batch rows; compare its rows a second.

| | Quorate, 256 clients | PostgreSQL 15, 96 clients | PostgreSQL 18, on 4 cores in all |
|---|---|---|---|
| Writes a second without a publication | 16,019, 17,700, 18,325 | 9,345 | 1,206, 1,438, 1,365 |
| With one, in the run after each | 16,953, 16,366, 15,966 | 9,066 | 1,370, 1,421, 1,646 |
| One slot's backlog, transactions a second | 140,000, 135,000, 148,000 | | 9,700, 12,000, 10,400 |
| The same in rows | 879,000, 847,000, 926,000 | | 93,000, 114,000, 95,000 |
| Lag at p99 | 30 and 13 ms, under 12,000 writes a second | | 27, 23 and 24 ms, under 1,250 |

Publishing costs Quorate's writers 7.5% between the medians, and 13% in the worst pair. Writes to an unpublished table log nothing more.

```sh
SHIPMENTS=50000 MEMORY=6g benchmarks/logical.sh 15000 5
```

### Subscriptions

Commit 9baeb91b, in alternating runs. The subscriber's five replicas and its PostgreSQL 15 publisher shared 4 cores of a busy machine. The ledger starts with 1.7 million rows, and grows by each backlog.
PostgreSQL's third run was stopped early; the others ended with equal tables.

| | Quorate | PostgreSQL 15 |
|---|---|---|
| Initial copy, seconds | 18, 45, 43 | 5, 9, 13 |
| First backlog, transactions a second | 9,300, 7,300, 6,600 | 9,600, 9,000, 10,000 |
| Second backlog | 12,100, 10,400, 14,100 | 9,300, 10,400 |

With one node on those cores (commit 223849ca, one run), Quorate applied 17,800 and 20,700 transactions a second, limited by the one thread that applies them. That is short of the goal of 24,000.

```sh
SHIPMENTS=20000 TRANSACTIONS=60000 MEMORY=2g SHARED_BUFFERS=1GB MAX_WAL_SIZE=600MB benchmarks/subscription.sh
```
