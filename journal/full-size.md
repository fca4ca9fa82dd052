# Where the time goes: the main job at full size on five machines

- Area: Sessions and clients
- Decision: Bound the storms of logins first, then the cluster's own reactions to an overload, and only then the round trips
- Measured: A typical write takes 66 ms against a limit of 28; a follower's pause of 5 s delays clients for 14.9 s

This is commit 8459effd, with 10.5 GB on each disk instead of the brief's 2 TB.
One run, with one trial of each fault. **No data was lost, but a silent fault or an overload starts a storm of logins, which delays clients for 5 to 25 s.**

Five servers of 8 cores at `--memory 20g` held 110 million shipments (10.5 GB on each disk, all in the page cache). Eight client machines of 6 cores ran 34,000 stock pgjdbc connections with TLS and SCRAM,
which offered 12,000 writes, 3,000 reads and one batch a second for 21 minutes. Faults were not timed to a batch.

```sh
SERVER_OPTIONS='--memory 20g' benchmarks/machines.sh node $ID $DATA_DIRECTORY $HOSTS &
bin/quorate bench load --shipments 110000000
BENCH_OPTIONS='--clients 4250 --rate 1875 --loops 3 --warmup 70 --ramp 40 --seconds 100000 --phase-file phase --avoid-coordinator -p socketTimeout=1 -p connectTimeout=1' \
    benchmarks/machines.sh run $START_TIME client$N $HOSTS    # all but one add --batch-rate 0
```

The machines are shared: servers lost 4 to 11% of their CPU to steal on average and over half for seconds, and clients 5 to 35%. The network is a tunnel that takes 1.4 cores of a busy server.
A node accepts 15,000 connections there. Idle, the median round trip was 2.5 ms from a client and 1.7 ms between servers, and a sync took 0.3 ms.

## Where the time goes

| Work | Limit, and how it was counted | Half of the client machines | The last | Why |
|---|---|---|---|---|
| A typical write, over 220 s | 28 ms: nine client round trips, three internal ones and a sync | 66 ms | 92 ms | Round trips under load took 2.4 to 6.2 ms, and 17 to one follower. The last client lost a third of its CPU |
| The slowest 1% | The same | 400 ms | 645 ms | Probably that follower, whose round trip had a p99 of 80 to 120 ms. It was not found slow |
| The load | Not counted | | 274 s | `shipment` took 274 s, and the other tables at most 158 |

With eight machines, the 90th percentile is the last one.

| Share of all cores' time, at 12,000 writes a second | User | Kernel, mostly sending | Disk wait | Steal | Idle | Packets a second |
|---|---|---|---|---|---|---|
| The four followers | 26-30% | 28-30% | 0-1% | 4-11% | 30-38% | 76,000-81,000 |
| The coordinator | 18% | 21% | 1% | 4% | 56% | 51,000 |
| The clients | 7-13% | 17-21% | 0% | 5-35% | 38-69% | 31,000 |

A follower's process used 2.9 to 3.3 cores, or 1 ms for each of its writes, two thirds of it in the event loops. A write spent 25 to 46 ms in its node on average, of which its commit took 11 to 15. There were almost no lock waits.
So **a write mostly waits for round trips**: it takes 2.4 times the limit, and its tail 14 times. A p99 of 25 ms is impossible on this network.

## Faults

Each figure is the longest time that a client spent on one transaction, retries included. The promise is 3 s.

| Fault | Sessions of that node | Logins | Limit, s | Half of the client machines, s | The last, s | What happened |
|---|---|---|---|---|---|---|
| SIGKILL of the coordinator | 0 | 0 | 0.1 | 1.0 | 1.6 | Writes stopped for under 0.2 s |
| Its restart, and the switchover back | 0 | 0 | | | | One second had 8,600 writes |
| SIGKILL of a follower | 9,149 | 9,149 | 1 | 2.5 | **3.3** | The logins took 2 to 3 s |
| A follower loses 5 cores to steal for 3 s | 8,460 | 1,796 | | 3.9 | **5.7** | Its clients' timeouts expired |
| A pause of a follower for 2 s | 10,476 | 5,664 | 2 | 3.3 | **4.7** | |
| A follower is cut off from all machines for 20 s | 9,350 | 9,350 | 3 | | **5.1** | 2 s to notice, then 3 s of logins |
| That network heals | 9,350, all abandoned | 0 | 0 | 6.2 | **6.7** | Writers on the healthy nodes waited for row locks, until that follower saw that its clients had left |
| A pause of a follower for 5 s | 9,554 | **26,171** | 3 | 12.4 | **14.9** | Clients of healthy nodes timed out too, and moved about for 12 s. Two nodes reached 14,900 connections |
| A pause of the coordinator for 5 s | 0 | 0 | 0.6 | 1.9 | 2.0 | Its successor had 10,400 sessions |
| 20 s later, with no new fault but steal | 10,400 | **34,231** | 0 | 13.3 | **16.1** | The switchover back failed on 692 open transactions. The saturated coordinator then found itself slow, resigned and ended all its sessions |

The limits count detection and logins: 9,000 logins at 5 ms each take a second of the clients' 48 cores, and stock pgjdbc over TLS needs 2 s to give up on a silent node. The wrapper, which needs 1 s, was not run.

## Capacity

Four more client machines added load.

| Offered writes a second | Committed | Result |
|---|---|---|
| Rising to 24,000, on 38,000 connections | 23,500 for 15 s, at a p99 of 0.9 s | Followers had 7 to 18% idle, and the coordinator 47% |
| 30,000 for 25 s, on 43,000 connections | **11,000-17,000** | 2,000 to 4,500 logins a second, 760 lock waits a second of 0.6 s each, and waits of **20 to 29 s**. Followers still had 17 to 24% idle. It recovered about 10 s after the burst |

A fourth machine's 6,000 a second started late, and met a recovered cluster.

## Data

All 16,329,610 acknowledged transactions were stored, and no others. The eight invariants held, and the five replicas had one checksum. The index check of `quorate verify` was cut off after seven minutes.

## Reading

These causes are inferred from counters and logs, not from profiles.

1. **Logins starve established sessions.** On the healthy nodes, requests then wait over a second with no keep-alive, their clients time out, and each timeout is another login. `--reconnect-idle` adds the idle connections of that node, as a pool's validation would.
2. **Slow-node handling adds to an overload.** A node that is merely saturated has long round trips, so it sheds 10,000 sessions onto the other nodes, whose logins then cause the storm of point 1.
3. **A switchover cannot finish under this load**, so a successor keeps both the coordination and its sessions.
4. **A returning follower takes locks for clients that have left.**
5. **Work is refused after it has been done**, and slow clients hold hot rows, so goodput halves past the capacity.
6. In the storms, pgjdbc reported "The server does not support SSL" 2,500 times, probably for a refusal that preceded TLS.
