# A subscription commits its position with its rows

- Area: Operations
- Decision: One thread of the coordinator applies groups of the publisher's transactions, each with the position after it. `quorate migrate` compares snapshots after writers have restarted
- Measured: 20,700 ledger transactions a second on one node, against a goal of 24,000. A cutover stopped writes for 1.6 s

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
| When are tables compared? | In snapshots, after the cutover | A comparison before it stops writers for as long as it takes to read everything |

## Speed

[Performance](../docs/performance.md#subscriptions) has the runs. No run had a quiet machine or cores for each node, so the goal is neither met nor ruled out.
With five replicas on 4 cores, the apply rate is near PostgreSQL's, and the copy takes three to five times as long. In one such run the starved cluster
changed its coordinator during the copy, which then repeated the unfinished tables.

Remaining bottlenecks, by their share of the applying thread in a profile of one node:

1. Locking and reading the old rows of updates, 33%. The receiving thread, which is nearly idle, could fetch them ahead.
2. Checking that inserted keys are absent, 15%.
3. Parsing values, 15%. The receiving thread could do it for columns whose type equals the publisher's.
