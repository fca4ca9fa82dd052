# The measurements of c58b583

- Area: Benchmarks
- Decision: The individual runs before local execution
- Measured: 22,800 writes a second at a p99 under 25 ms, against PostgreSQL's 10,580

These are the individual runs of commit c58b583, the last release in which the coordinator ran every statement of a
read-write transaction. They are the baseline for [local execution](local-execution.md).
[Performance](../docs/performance.md) describes the host and the peer, and has the current figures.

## Ledger throughput

### At a fixed arrival rate

The headline figure is the highest rate with a write p99 of at most 25 ms, queueing included. **It is 22,800 writes a
second, 2.2 times PostgreSQL's 10,580, so the goal of 3x is missed.** The rates that were tried are about 9% apart.

`THREADS=16 RATE=28500 benchmarks/ledger/ledger.sh run CONNINFO 60 256` repeats it on a warm cluster. Quorate's runs took
60 s and PostgreSQL's 40 s, at under 1.1% steal unless noted. The first three rows are from a second host of the same type.

| System, clients, pgbench threads | Writes a second | p50, ms | p99 of each run, ms |
|---|---|---|---|
| Quorate, 256, 16 | 22,800 | 5.2 | 17.7 |
| | 24,800 and 26,800 | 5.5 and 6.0 | 37.4 and 25.4 |
| | 29,500 | 11.4 | 162 |
| Quorate, 320, 10 | 30,400 | 5.1-5.6 | 39.9, 47.4 |
| | 32,800 | 6.6-13.5 | 64.6, 354 |
| PostgreSQL, 96, 32 | 10,580 | 5.1-5.3 | 15.4, 19.9 |
| | 11,590 | 5.3-6.8 | 28.9, 40.2 (steal 2.6%) |

These include [the backlog of pgbench's own start](throughput.md#pgbenchs-start). In a third round, Quorate
carried only 15,000 to 17,000 at 22 to 24% steal, and PostgreSQL had a p99 of seconds at 5 to 11%.

![Write p99 against throughput, one point for each run](images/throughput-latency.svg)

### Closed loop

Three alternating rounds, with runs of 5 to 10 s after a warm-up, connected to the coordinator or the primary. Steal was
at most 1.2%, except for 3.6% in PostgreSQL's first simple-protocol run. pgbench has 8 threads for Quorate and 32 for
PostgreSQL. Each cell is write transactions a second, with the p99 in milliseconds.

| Workload | System, clients | Round 1 | Round 2 | Round 3 | Ratio |
|---|---|---|---|---|---|
| Default | Quorate, 384 | 35,732 (22.1) | 38,851 (19.6) | 40,542 (19.3) | 2.8-3.1 |
| | PostgreSQL, 96 | 12,602 (16.3) | 13,852 (15.1) | 12,884 (15.7) | |
| `HOT_PERCENT=100` | Quorate, 128 | 25,976 (8.4) | 26,033 (8.8) | 24,959 (9.4) | 4.1-4.6 |
| | PostgreSQL, 32 | 5,708 (28.2) | 6,244 (26.1) | 6,016 (26.1) | |
| `HOT_PERCENT=0` | Quorate, 384 | 35,189 (22.6) | 35,903 (24.6) | 36,608 (24.0) | 2.7-2.9 |
| | PostgreSQL, 96 | 12,252 (16.4) | 13,231 (15.3) | 13,422 (14.5) | |
| Simple protocol | Quorate, 384 | 35,812 (20.0) | 38,630 (18.5) | 39,544 (18.1) | 3.2-3.5 |
| | PostgreSQL, 96 | 10,121 (18.4) | 12,150 (15.5) | 11,564 (16.6) | |
| `bench run --protocol pipelined` | Quorate, 256 | 34,780 (12.5) | 34,993 (13.2) | 37,662 (11.6) | 2.0-2.4 |
| | PostgreSQL, 96 | 14,587 (15.4) | 17,525 (12.4) | 17,068 (12.6) | |
| `bench run --single-hot-row` | Quorate, 32 | 3,812 (12.4) | 4,348 (11.3) | 4,403 (11.3) | 5.8-6.1 |
| | PostgreSQL, 16 | 656 (113) | 710 (108) | 740 (99) | |

Runs this short mostly miss a compaction, which costs about 15% while it lasts. With 32 pgbench threads, Quorate
reaches 27,500 to 31,000, and with all clients on one follower about 23,000.

### Latency at 12,000 writes a second

`quorate bench run --clients 128` on the coordinator, for 15 s. Each cell has two runs on different hosts, in
milliseconds. Steal was at most 0.2%, except for 5.5% in the first row's second run.

| Options | Write p99 | Write p99.9 | Read p99 | Slowest batch |
|---|---|---|---|---|
| `--rate 12000 --read-rate 12000` | 8.7, 21.1 | 11.9, 28.5 | 4.5, 25.2 | 48, 43 |
| The same with `--protocol pipelined` | 6.3, 6.1 | 10.6, 9.5 | 4.3, 5.2 | 50, 43 |
| `--rate 15000`, with two replicas down | 7.5, 7.9 | 10.4, 11.5 | 3.0, 3.2 | 37, 37 |

**The goal of a 5 ms write p99 is missed.** [The journal](throughput.md#latency-at-12000-writes-a-second) shows where the time goes.

## Failover

`quorate bench failover`, with 256 clients spread over the nodes and 12,000 writes a second offered. Steal was under 2% in
most trials. It reached 9% in the first ones of a series, which carried as few as 10,000. Each cell is the median
and the maximum in milliseconds. No transaction failed for good.

| Fault | Trials | Write outage | Longest wait of a client | The same with queueing in the client |
|---|---|---|---|---|
| SIGKILL | 20 | 41, 93 | 471, 663 | 575, 1,034 |
| SIGKILL with a batch and 235 to 288 transactions in flight, and two followers over 10,000 events behind | 3 | 85, 112 | 1,106, 1,257 | 1,107, 1,257 |
| Pause, with the JDBC wrapper | 20 | 519, 552 | 1,094, 1,203 | 1,097, 1,289 |
| Pause, with stock pgjdbc and `socketTimeout=1` | 3 | 536, 553 | 1,077, 1,147 | 1,078, 1,147 |
| Switchover, which interrupted no transaction | 20 | 20, 105 | 70, 283 | 70, 891 |

With the laggards, the takeover took 114 to 130 ms from the election to the first commit.

**Two goals are missed.** A switchover delayed a transaction by more than 200 ms in two trials, or five with queueing.
Four of those five handed over to a node that had never coordinated. And after a kill, p99 was back under 25 ms within 3 s
in only one trial, and within the trial's 7 s in six. On a quieter host, five trials took 2.0 to 4.6 s. The successor has to
compile its write path, while this load already keeps 70% of the host busy.

### One slow replica

`benchmarks/replicas.sh slow 3 8`: the write p99 on the other four nodes in milliseconds, at 0.5% steal.

| The fifth node | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Is healthy | 23.9 | 15.6 | 12.1 |
| Takes 200 ms for a sync | 25.4 | 21.5 | 18.6 |
| Runs a tenth of the time | 19.8 | 16.7 | 11.6 |
| Reads its sockets 100 ms late | 16.6 | 11.2 | 10.6 |

**With slow syncs, the goal of under 10% is missed here**, where that node's larger writes share the others' disk.
On [separate machines](#five-machines), a slow disk has no visible effect.

## Five machines

Five 8-core virtual machines run the nodes with `--memory 16g`, and up to eight more run the clients. The round trip is
3 ms or more, and the network's tunnels use the machines' own cores. The machines differ in speed by up to a factor of two.

### Throughput

Writes a second, with the p99 in milliseconds, in alternating closed-loop runs of 6 s. Neither system's clients use TLS.
The coordinator and the primary ran on the same machine, at 0 to 36% steal. Quorate's clients connect to its four
followers. Each system has about its best client count, and no run is near a p99 of 25 ms.

| Workload | System, clients | Round 1 | Round 2 | Round 3 | Ratios |
|---|---|---|---|---|---|
| pgbench | Quorate, 768 | 7,051 (208) | 6,218 (289) | 7,480 (218) | 1.9, 1.6, 3.2 |
| | PostgreSQL, 256 | 3,762 (156) | 3,933 (112) | 2,302 (254) | |
| pgbench, `HOT_PERCENT=0` | Quorate, 1,536 | 8,292 (348) | 11,253 (248) | 5,884 (426) | 3.0, 2.8, 2.9 |
| | PostgreSQL, 320 | 2,744 (226) | 4,024 (181) | 2,048 (308) | |
| `bench run --protocol pipelined` | Quorate, 1,024 | 14,284 (161) | 16,695 (107) | 10,723 (211) | 3.9, 2.7, 3.4 |
| | PostgreSQL, 256, 192, 192 | 3,638 (601) | 6,296 (123) | 3,109 (228) | |

**With pgbench's default workload, the goal of 2x is missed: the best runs differ by 1.9x.** In the round with 3.2x,
PostgreSQL had 16% steal and Quorate 2%. With all clients on the coordinator, the ratio is 1.3.

### Failover

Each figure is one SIGKILL of the coordinator under pipelined clients on all five nodes, from the worst client process.
The 34,000 clients use TLS, SCRAM, `--reconnect-idle` and the [documented timeouts](../docs/clients.md#stock-drivers), so 6,800
reconnect at once. Every trial took one election, and every transaction committed in the end.

| Clients | Writes a second | Write outage, ms | Longest wait of any client, s |
|---|---|---|---|
| 1,024, closed loop | 20,000, 10,700, 15,400 | 126, 57, 62 | 1.4, 1.0, 1.1 |
| 34,000 | 3,000 | 353 | 2.1 |
| 34,000 | 9,000 | 390, 109, 284, 259 | 11.2, 5.0, 11.9, 5.5 |

**With 34,000 clients at 9,000 writes a second, the promise of 3 s is missed.** Writes resume at once, but a node that
has never coordinated is slow for several seconds while the JVM compiles its write path, and arrivals queue. In the two
longest trials, the successor was the slowest machine, which carries about 11,500 a second when warm.
In the 3 s before the kill, the median 100 ms interval had a p99 of 46 to 117 ms. See [the journal](five-machines.md).

### Reads and learners

Thousands of tracking reads a second, in alternating runs of 5 to 6 s from the same six client machines.

| Connections | Five nodes | With two learners |
|---|---|---|
| 384 to each node | 85, 80, 90 | 109, 117, 126 |
| 10,080 in all | 214, 219, 210 | 222, 251, 229 |

No run saturated the nodes, which were at most 70% busy, so these are not their capacity.

### A slow machine

5,000 pipelined writes a second from 512 clients of the other four nodes, in periods of about 10 s. Each figure is the
median of the write p99s of a period's 100 ms intervals, in milliseconds. There was no election.

| The fifth node | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Is healthy | 62 | 56 | 71 |
| Has a disk with 20 operations a second | 54 | 60 | 64 |
| Sends every packet 100 ms late | 58 | 63 | 75, with a spike to 2.3 s |

## Data larger than memory

110 million shipments are 50 GB of rows, and 8,800 MiB on each replica's disk
after the load. Five nodes and 256 pipelined JDBC clients shared 18 cores.
Unrelated work used the other 14 and the disk (load average 50 to 110).

Each node ran in a control group of 2,750 MiB with a fixed heap of 1,024 MiB. That leaves 1,726 MiB, just under a
fifth of its data, for the page cache, 742 MiB of caches and memtables, and the rest of the JVM.

```sh
benchmarks/large-data.sh load data 110000000
export LD_PRELOAD=libjemalloc.so.2 MEMORY_PERCENT=90
export QUORATE_JAVA_OPTIONS="-Xms1g -Xmx1g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages"
COORDINATOR_CPUS=0-9 OTHER_CPUS=10-17 benchmarks/large-data.sh run data 2750 1800
RATE=7500 benchmarks/large-data.sh faults data 2750 115
```

At 12,000 writes a second, a third of them purges, beside 3,000 tracking reads and one batch:

| Run | Writes a second | p50 | p99 | Steal |
|---|---|---|---|---|
| 30 minutes, with compaction under `SCHED_IDLE` | 11,983 | 860 ms | 8,724 ms | 0.3% |
| 6 minutes | 12,029 | 582 ms | 2,705 ms | 1.0% |
| 200 s on all 32 cores, undivided, with `MEMORY_PERCENT=75` | 12,003 | 8.3 ms | 45 ms | 4.4% |

**The goal of a 25 ms p99 is missed.** No transaction failed. That rate is the capacity of the 18 cores, so their latency is mostly queueing in the client.
The last run also set `MALLOC_CONF=narenas:8,dirty_decay_ms:1000`: on 32 cores, with the documented settings, the
coordinator exceeded its control group's limit and was killed.

| Measurement | Result |
|---|---|
| Resident memory over 30 minutes, with compaction under `SCHED_IDLE` | Coordinator 2,224-2,316 MiB. Followers rose from 1,620 MiB for 13 minutes, then stayed at 2,010-2,100 |
| Page cache | Coordinator 440-530 MiB, followers 490-1,150 |
| Log size | 593-641 MiB, constant on each node |
| Row files | 9,400-13,300 MiB, depending on pending compaction |
| Load, with `--memory 8g` and no limit | 1,031 s, with 12 elections that the loader did not notice |
| Restart of all nodes, until all are ready | 5-7 s |
| SIGKILL of the coordinator, with 6,000 writes a second spread over all nodes | Outage 121 ms, longest wait 640 ms; the backlog cleared in 12 s |
| Restart of that node under that load, until it has caught up | 11 s |
| Rebuild of an empty replica | 71 s under that load, 87 s at saturation |
| Afterwards | Every acknowledged transaction was stored, and the ledger's invariants held |

## Other workloads

Single runs of 10 s on a quiet host, with every client on the coordinator.

| Transactions a second | Quorate | PostgreSQL |
|---|---|---|
| TPC-B, scale 30 | 24,957 | 7,764 |
| Order entry, with composite and foreign keys | 13,598 | 7,046 |
| Queue with SKIP LOCKED and deletes | 9,287 | 6,829 |
| The same with priorities | 8,764 | 6,296 |
| Point reads | 159,278 | 173,296 |
| sysbench `oltp_read_write`, uniform keys | 7,653 | 9,670 |
