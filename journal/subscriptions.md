# A subscription commits its position with its rows

- Area: Operations and security
- Decision: One thread of the coordinator applies groups of the publisher's transactions, each with the position after it. `quorate migrate` compares snapshots after writers have restarted
- Measured: 24,900 to 28,500 ledger transactions a second on five nodes, against a goal of 24,000. A cutover stopped writes for 1.2 s

A dump was the only way in, and stops writers for its whole duration.

## Design

| Question | Chosen | Why not the other |
|---|---|---|
| Where is the position? | A key that commits with the rows | The slot's confirmed position lags, so a failover would repeat changes |
| How many commits? | One for up to 1,000 changes, with 32 in flight | One synchronous commit for each transaction is bounded by the quorum's round trip |
| What if a group fails? | It runs again, and ends before the failing transaction | `SKIP` must lose only that transaction |
| How does a copied table catch up? | The one slot restarts from before the copies | A lasting slot for each table, as in PostgreSQL, would be left behind by a failover |
| What if the slot is ahead of the position? | An error, which `SKIP` accepts | The publisher starts at the slot's position without notice, so a restored cluster silently lacked changes |
| May a restored cluster use the slot? | Not until it is enabled; the state has the consumer's cluster ID | A trial restore took changes from the original whenever that one reconnected |
| May it drop the slot? | No: `DROP SUBSCRIPTION` warns instead. `CREATE` and `ENABLE` store the cluster ID | A note in the manual left a trial restore one statement from ending the original's stream |
| When are tables compared? | In snapshots, after the cutover | A comparison before it stops writers for as long as it takes to read everything |

## Speed

[Performance](../docs/performance.md#subscriptions) has the current runs. With 4 cores for each of five nodes, 0ddd748c applied 11,400 and 11,900 transactions a second,
and copied 2.4 million rows in 16.7 s. The CPU times below are for one ledger transaction, in a backlog of 396,000, on one cold node that shared 4 cores with the publisher.

| Change | Gain |
|---|---|
| Statements share log events of 64 KB of memory, where each row was an event | The protocol thread from 8.2 to 4.9 µs, and each replica's applier from 11.8 to 9.0 |
| Up to four threads read the old rows of queued changes into the row cache | With the first, the applying thread from 51 to 32 µs. RocksDB's lookups of those rows had been 35% of it, and the events 3% |
| The receiver sleeps for 10 ms when the socket is empty | PostgreSQL's sender from 62 to 24 µs, and the receiver from 50 to 3 |
| A buffer below TLS | The receiver from 41 to 15 µs |
| A copy starts its bulk load after 10,000 rows, not at half of the transaction size limit | From 21.9 to 10.1 s for 3.6 million rows on that node. With the five nodes 6.0, 4.1 and 3.2 s, against PostgreSQL's 4.0, 3.4 and 3.5 |

The wrong guess was that the applying thread set the rate, as it did on shared cores. After the first two changes, five nodes with their own cores still applied 12,063, 11,760
and 12,380 a second (PostgreSQL: 7,243 and 8,394), with that thread half idle and the publisher's sender at a full core. PostgreSQL sends each message by itself, and the driver's
poll waits for 1 ms, so every message woke the receiver. A slow applier had hidden that, since sends coalesce behind a full socket.

| A reader that only counts, and pauses at an empty socket for | Transactions a second |
|---|---|
| No time | 15,000, 16,300 |
| 0.3, 1, 2 or 5 ms | 16,000 to 46,000, erratically |
| 1 or 5 ms, with a receive buffer of 32 or 256 KB | 17,000 to 44,000. Such a buffer would also limit a distant publisher |
| 10 ms (chosen) | 32,000 to 44,000 in six runs |
| 20 or 40 ms | 30,000 to 47,000 |
| 10 to 100 ms, over TLS | 12,000 to 21,500: the publisher encrypts each message separately |

With all changes, the five nodes applied 24,900 to 28,500 a second (d07b0b8b; PostgreSQL: 8,500 to 9,300). The one node applied 26,658, 24,754 and 23,783 a second (13,422 before), and 13,938 over TLS. Remaining bottlenecks:

1. The publisher's sender, at 24 to 30 µs, and at twice that over TLS. Only several slots would divide it, and lose the commit order.
2. The applying thread, at 30 µs: locking and reading old rows 23%, checking that inserted keys are absent 21%, parsing values 12%.
3. Rows of a partitioned table that is published by its root, and rows that are found by another index than the primary key, are not prefetched.

## Faults

`scripts/fault-test --clients LISTS,PROBES,LOAD,ROUTINES,SLOT,SUBSCRIPTION --cores 2` ran all 41 faults with seed 1, and all but disaster recovery with seeds 2 and 3: 82 failovers, at load averages of 34 to 124.
No slot or subscription lost, repeated, split or reordered a transaction. Seed 2 broke two promises of availability: a wait of 3.1 s under `DELAY_COORDINATOR_LINKS`, and a 40001 of an idle
client of the wrapper 2 ms after the end of `THROTTLE_FOLLOWER`.

By hand, on 3 voters and 5 learners, which compress their appends: `quorate migrate` into a second database, a spilled transaction with a rolled-back savepoint that PostgreSQL then read
from a learner, and the JDBC wrapper in that database through a kill of its node. All ended with equal data.
