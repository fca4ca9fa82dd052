# Leads on a subscribed table that differed from its publisher's

"Read" means that only the code was checked. The differing rows of both original runs were not kept.

| Lead | Verdict |
|---|---|
| A copy's snapshot includes a commit that PostgreSQL has yet to finish | [Fixed](../bugs/table-copy-misses-unfinished-commit.md). It fits the `pgbench` run, where a later copy would make the publisher differ from an earlier subscription. By reading, it does not fit `MigrationIT`: with one subscription, both sides lose the same commit |
| The replay from the slot, the catch-up or a keepalive passes a transaction that a table lacks | Not found. Read. 15 further subscriptions under `pgbench`, 9 of them around a failover, were equal |
| The slot is confirmed before a commit is durable | Refuted by reading: the confirmation follows the quorum's, and no group commits after a failed one |
| A copy or a group is in doubt, or a deposed worker commits | Refuted by reading: the rows and the position commit together, an unknown outcome ends the term, and a worker uses one term |
| A prefetch or a bulk load leaves a stale row in a cache, so that an update is skipped | Not found. Read |
| The comparison precedes the catch-up | Refuted for `MigrationIT` by reading: the cutover finds no open writer and no unapplied change after it takes its snapshots |
| The stream's socket loses bytes | [Reproduced and fixed](../bugs/socket-timeout-discards-stream-bytes.md). It fits both runs |
