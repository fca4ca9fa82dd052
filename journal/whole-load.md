# The whole load on 110 million shipments

- Area: Sessions and clients
- Decision: Keep the defaults, and report the p99 as missed
- Measured: 12,000 writes a second for ten minutes at a p99 of 38.5 ms, and of 43.3 with a later build at 1.1% steal; 24.3 ms for three minutes with five cores for each node

[Performance](../docs/performance.md#34000-connections) has the tables. The first round is of 63932afe on one 32-core host, on the same data, each after a restart of the nodes and a read of the row files into the page cache.

## The runs, in order

1. The load took 624 s. The five data directories peaked at 63,192 MiB, and ended at 50,846.
2. The steady run began with the load's compaction backlog. 259 of its 602 seconds had a p99 over 25 ms. **Its lookup of each acknowledged transaction did not finish** before the harness's timeout, 885 s after the start.
3. Ten kills and ten pauses of 4 s alternated, followed by two kills of followers, with `FAULT_SECONDS=7 RECOVERY_SECONDS=7 RETURN_SECONDS=25 LATER_RETURN_SECONDS=0`. Each fault of the coordinator caused one election.
   A kill stopped writes for 15 to 53 ms, and a pause for 517 to 619. The switchover back to a restarted node delayed clients more than its kill, probably because its code is not compiled yet.
   715 logins got 53300, presumably after the second follower's death, since the first had no clients left.
4. The eight invariants held, in a check of 82 s. Its count of transactions failed, because the timeout had lost the steady run's total: 8,216,096 more were stored than run 3 acknowledged, and the steady run offered about 8,215,000.
5. The overloads, the faults with clients on all nodes, and the run with `NODE_CORES=5` followed. The invariants were not scanned again. At READ COMMITTED, 3,004 transactions of the overload gave up.

## What the slow seconds have in common

The steady run's seconds were sorted by each figure. The table compares the lowest and the highest fifth.

| Figure, in cores | Lowest, highest | Their median p99, ms |
|---|---|---|
| Event loops waiting in run queues | 2.4, 4.1 | 20, 33 |
| Compaction, although under [`SCHED_IDLE`](compaction-priority.md) | 0.4, 4.8 | 21, 31 |
| Flush and drain | 0.2, 1.3 | 23, 26 |
| The nodes' collectors | 0.0, 0.5 | 23, 26 |
| The clients' collectors | 0.0, 0.9 | 24, 25 |

Disk writes follow compaction, so this does not separate its CPU from its I/O. The batch was a suspect, but a local profile gave it only about 5 ms of each applier.
Of a follower's resident memory, the heap stayed at about 3,000 MiB. The rest rose with the block cache, which was full at 3,400 MiB after five minutes.

## A second round, on 3 to 5 million shipments

It brought [cheaper clients](load-generator.md), [paced compaction](compaction-pacing.md) and [a coordinator that polls](shared-loops.md#sharing-on-a-large-host). The load now takes 21 to 22 cores, on data that
fits the block cache. Each row has 34,000 connections at 12,000 writes a second, on another 32-core host.

| Build | Duration | Steal, cores | Cores | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Prototype clients beside the old ones | Two windows of 6 and 8 s | 0.1-0.3 | 23.5 | 9.5-11.1 | 20-33 in the median second |
| Prototype clients, the same host | Seven windows of 7 s, with several numbers of threads | 0.7-2.9 | 19.8-21.8 | 7.4-12.0 | 18-41 in the median second, and 25-130 in the worst |
| The new clients | Eight windows of 6 s, the first four soon after the ramp | 0.5-1.8 | 22.4-25.2 | 11.8-93.5 | 55-577 in the median second |
| All three changes | 60 s | 0.9 | 21.6 | 10.7 | **123.6**, and 32.8 for reads |

**The last two rows are worse than the first round, and the cause was not found.** All rows with a high p99 had steal, which the first round had not, but the second row had as much. In the last,
writes never stopped for over 15 ms and no batch took over 88, so 1 or 2% of the writes wait by themselves. The run at full size below excludes the hot rows.

**The p50** was not traced request by request. A write has nine client round trips and three internal ones. Shortening the loops' pause from 400 to 100 µs took 3 ms off 10.4, which is about
0.3 ms for each round trip. Spacing [groups](protocol-groups.md) by at most 0.5 ms instead of 2 changed nothing that could be seen, and cost up to 0.6 cores.

**The capacity rose, so the overload's share fell.** With 80,000 transactions a second offered to 34,000 connections, READ COMMITTED committed 8,862 and 9,063 in windows of 7 s, beside 6,200 refusals a second.
That is 59 to 74% of its capacity with 1,000 connections. The default level committed 12,032 in one window directly afterwards, or 54 to 72%. The host was saturated, at 2.9 and 2.4 ms of CPU for each commit:
a cold connection costs more than a busy one, and each waiting one gets keep-alive messages.

## The second round at full size

One run of d07b0b8b, with 1.1% steal: `CLIENT_NODES=avoid-coordinator CLIENT_JAVA_OPTIONS='-Xmx5g -Xms5g -XX:+AlwaysPreTouch' WARMUP_SECONDS=86 benchmarks/freight.sh steady kill pause kill-follower`.

| | 63932afe | d07b0b8b |
|---|---|---|
| Load, s | 624 | 300 |
| Write p50, p99, p99.9 in ms | 12.0, 38.5, 69 | 9.5, **43.3**, 140 |
| Cores: all, loops, clients | 24, 11.7, 6.7 | 22.4, 11.9, 4.9 |
| Largest compaction backlog, first and last, MiB | 7,388, 1,493 | 0, 1,024 |
| Lookup of the acknowledged transactions, s | Over 150 | 32, with the count |

Flush and compaction took 1.0 cores, but the store began without upper levels, so that is less than its lasting rate. A follower's resident memory was 8,400 to 8,800 MiB after 450 s and after 600.
The longest delay of a client was 498 ms in the kill, 1,490 in the pause, and 7,765 and then 10,486 after the follower's death. No transaction failed, and the invariants held.

**The median improved and the tail did not.** The best seconds have a p99 of 15 to 20 ms, and scattered ones 50 to 270. Reads have a p99 of 14.5 ms, so the followers' loops and the clients are not the cause.
Neither are locks, with 128 waits in the ten minutes, nor the mean sync, at 0.5 ms. That leaves what only writes pass: the coordinator's loops, its forwarding channels, and single slow syncs.
**The coordinator's polling is new and may be the cause**, although windows without it had such seconds too. Run that comparison first, on a host without steal.
This reasoning was wrong: [the cause was in the load generator](tail-latency.md).

## Remaining bottlenecks, ranked

1. The scattered seconds of slow writes, above, which [have since been removed](tail-latency.md).
2. The event loops and the clients, at 17 cores, which leave no slack for a compaction. Five cores for each node lowered the p50 by a quarter, in one shorter run.
3. The logins after the death of a node with clients.
4. READ COMMITTED has [six more requests](read-committed-routing.md#hot-rows-on-a-shared-host) for each write. In an overload, a longer deadline and a lower admission limit are untried.

## Earlier figures with connections.sh

`DRIVER=lightweight benchmarks/connections.sh 6800 15000 7 kill` offers 12,000 writes a second, and kills the coordinator in the middle of a batch. The clients use TLS and SCRAM, and send
one statement to a round trip. Their [built-in driver](../benchmarks/README.md#34000-connections) gives a node the work of pgjdbc with `prepareThreshold=1` and
`assumeMinServerVersion=9.0`, which is less than pgjdbc's defaults do. The delay includes queueing, reconnection and retries.

With pgjdbc, whose logins and compilation take half of the host, `DRIVER=jdbc benchmarks/connections.sh 6800 10000 7 kill` offers 8,000.
Each cell has every trial, sorted.

| Machines | Driver | Steal | Longest delay of a client, s | Longest wait on a node, s |
|---|---|---|---|---|
| One host, at d26067fc | Built-in | Up to 4.4% | 2.3, 2.5, 2.6, 2.6, 2.7, 2.7, 2.7, 2.9, **4.1, 4.2** | 1.0, 1.2, 1.3, 1.3, 1.4, 1.6, 1.6, 1.7, 1.7, 2.3 |
| The same | pgjdbc | Up to 4.5% | **5.8, 6.1, 6.1, 6.2, 6.4, 6.4, 6.5, 6.6, 8.5, 8.6** | 1.9, 2.0, 2.0, 2.2, 2.4, 2.5, **3.1, 3.5, 3.6, 3.7** |
| [Five machines](measurements-version-3.md#five-machines), four client machines | Built-in | Up to 20% | 2.4, 2.9, **6.2** | Not measured |
| The same, with `-Xms4000m -XX:+AlwaysPreTouch` on the nodes | Built-in | Up to 20% | 2.6, 2.9, 2.96, **3.4, 3.4** | Not measured |

**The promise of 3 s does not hold in every trial, and with pgjdbc it held in none.** The longest waits are those of the dead node's clients, which lose up to a second before they notice, and then
log in to nodes that have a backlog. On one host, each trial had one election, a write outage of 0.03 to 0.34 s and no failed transaction.
[The journal](reconnect-storm.md#from-nine-seconds-to-under-three) has the causes.
