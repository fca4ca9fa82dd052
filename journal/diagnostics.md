# Diagnostics: measure on the session's node, and collect on demand

- Area: Operations and security
- Decision: Statements are measured in the session, and waits are collected on demand
- Measured: Costs 0.60-0.74% of CPU samples

## The problem

An operator could not tell which statement was slow. `quorate_locks` gave an encoded key and a transaction ID, and the
ID led nowhere for an autocommit statement, because the session's node learns it only with the reply. The budget for
all diagnostics was 2% of the ledger's throughput.

## Where a statement is measured

| Option | Verdict |
|---|---|
| In the executor, as PostgreSQL does | Rejected by reasoning. One statement can run locally, again after a sequence draw, again in the replay at `COMMIT`, and again after a failover; or the coordinator applies its access log and runs nothing |
| In the session, around each step | Chosen. It is once for each statement, and includes the hops and waits that the client sees. It needs no callback: the loop that runs steps ends the last statement |

The price: a deferred write looks fast, and its lock wait shows as a slow `COMMIT`. With a planted holder, the blocked
ledger sessions were in `COMMIT`, so the lock view has to name the table and the key by itself.

PostgreSQL leaves failed executions out. A statement that always hits its timeout is the slowest of all, so failures
have two columns of their own. PostgreSQL also evicts by calls; here the weight is time, decayed by 1% at each
eviction, so that a flood of distinct cheap statements does not displace a rare slow one.

## The cost

The query ID is a hash of the tokens, computed once for each cached syntax tree. It is lexical, so a literal template and
a driver's prepared statement get one ID, and every node computes the same with no catalog. The cost is that one text
with two search paths is one row.

The figures are the share of CPU samples (async-profiler, `ctimer`, 2 ms, compiler threads excluded) with a frame of the
diagnostics, over five nodes under `quorate bench run --clients 96` with 200,000 shipments. The 32-core host had a load
average near 90, so caches were cold and throughput (2,700-4,300 writes a second) could not be compared. The method misses
any cache pollution that other code pays for.

| Design | Share | Samples |
|---|---|---|
| A direct-mapped cache of shared entries, each with an array of totals for each event loop | 0.92% | 260 of 28,265, one profile |
| A two-way cache of each loop's own padded totals, which repeat the key | 0.60%, 0.74%, 0.63% | About 21,000 each |
| The same, with `--protocol simple` | 0.65% | 59 of 9,092 |

The first row was taken without `-XX:+DebugNonSafepoints` and in another run, so the difference is only indicative.

Wrong guess: that the two clock reads would dominate. They are under a tenth of the cost; the rest is cache misses. In
the first design, half of the samples were in the method that compares the shared entry's key, and 8% were map lookups after collisions
among the ledger's few statements in 512 slots.

A Micrometer timer for statements was not tried: it reads the clock again and updates shared counters. Each loop has a
plain array of buckets, and a Prometheus collector sums them. Lock waits do use a timer, since they are rare: 111 in over
200,000 transactions of the first run.

## Waits and sessions

| Option | Verdict |
|---|---|
| Send the transaction ID and each wait to the session's node | A message for every autocommit statement and wait, for something that is seldom read |
| Ask the coordinator when a view is read | Chosen. A backend registers once in each term, and its lock group carries the `pid`. One request serves a whole statement, so `pg_blocking_pids` on every row costs one hop |

`pg_stat_activity` still lists one node. Scripts that terminate every row of it in order to drain a node would
otherwise end the sessions of the whole cluster. `quorate_activity` lists all nodes.

The deadlock detector's list of blockers could not be reused: it skips waiters, so a writer queued behind an `ALTER TABLE`
would name the old transaction and hide the `ALTER TABLE`.

## Sizes

A relation is a key range, so its size is RocksDB's estimate for the files plus the unflushed keys at a sampled size.
That estimate counts whole blocks, so the first 64 KiB are read, and their size is the lower bound.
Under load, `pg_database_size` gave 70 MB when `du` gave 69 MiB for `rows/`.
