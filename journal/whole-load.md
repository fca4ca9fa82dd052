# The whole load on 110 million shipments

- Area: Sessions and clients
- Decision: Keep the defaults, and report the p99 as missed
- Measured: 12,000 writes a second for ten minutes at a p99 of 38.5 ms; 24.3 ms for three minutes with five cores for each node

[Performance](../docs/performance.md#34000-connections) has the tables. All runs are of 63932afe on one 32-core host, on the same data, each after a restart of the nodes and a read of the row files into the page cache.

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

## Remaining bottlenecks, ranked

1. The event loops and the clients, at 18 cores, which leave no slack for a compaction. Five cores for each node lowered the p50 by a quarter, in one shorter run.
2. Bursts of compaction on several nodes at once. They are not paced.
3. The logins after the death of a node with clients.
4. At READ COMMITTED, a refused wait for a hot row wastes nearly a whole transaction. A longer deadline and a lower admission limit are untried.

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
| [Five machines](../docs/performance.md#five-machines), four client machines | Built-in | Up to 20% | 2.4, 2.9, **6.2** | Not measured |
| The same, with `-Xms4000m -XX:+AlwaysPreTouch` on the nodes | Built-in | Up to 20% | 2.6, 2.9, 2.96, **3.4, 3.4** | Not measured |

**The promise of 3 s does not hold in every trial, and with pgjdbc it held in none.** The longest waits are those of the dead node's clients, which lose up to a second before they notice, and then
log in to nodes that have a backlog. On one host, each trial had one election, a write outage of 0.03 to 0.34 s and no failed transaction.
[The journal](reconnect-storm.md#from-nine-seconds-to-under-three) has the causes.
