# Generic and custom plans

- Area: SQL
- Decision: A statement that reads over 400 rows is planned again for its values
- Measured: A query on a common value from 1,141-1,482 ms to 6.3-9.6

## Problem

[The planner](query-planner.md) made one plan for all parameter values, with no knowledge of values. A
new suite of ordinary queries (`benchmarks/queries`, a million orders) showed what that costs. The index
on `status` looked as selective as any other, though 95% of the rows have one value. Best and worst of three
rounds alternating with PostgreSQL 18, in ms, on 14 shared and busy cores:

| Query | Quorate | PostgreSQL | Cause |
|---|---|---|---|
| `status = 'shipped'` and one day | 1,141-1,482 | 0.7-1.2 | The wrong index |
| `status = 'shipped' ORDER BY ordered_at DESC LIMIT 10` | 1,266-1,368 | 0.4-0.9 | The wrong index, and a sort |
| A busy customer's first ten orders | 24-39 | 0.8-1.3 | 14,000 rows were taken for ten |
| An OR of conditions on two tables | 1,546-1,975 | 0.5-1.4 | No condition was derived for either table |
| `UNION ALL ... ORDER BY id DESC LIMIT 10` | 397-573 | 99-176 | No merge of ordered inputs |

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Histograms from ANALYZE | They need a stored format, replication and a background job, and they go stale. A generic plan still cannot use them for a parameter |
| Plan every execution | Tens of microseconds on statements that take three |
| Switch between access paths inside the scan operator | It cannot change a join order or remove a sort, and rows already returned must be remembered |
| PostgreSQL's rule: five custom plans, then the generic one if it looks no worse | The first rare value after that gets the bad plan |
| **Plan again when a statement proves long** | Chosen |

A statement that reads over 400 rows already [starts again on a worker](statement-threads.md). So a bad
generic plan costs at most those rows, and short statements pay nothing. The second attempt binds its
parameters as constants, which also gives LIKE prefixes, partial indexes and the folding of
`$1 IS NULL OR ...`. It asks RocksDB for the size of each candidate range, as a share of its index.

## Results

The same queries, three alternating rounds on 18 cores, in a JVM that had just started, and the best of
many runs in an earlier session on those cores:

| Query | Cold, ms | Best, ms | Change |
|---|---|---|---|
| Common status and one day | 6.3-9.6 | 4.8 | Custom plan |
| Common status, latest ten | 3.7-4.2 | 1.8 | Custom plan |
| A busy customer's first orders | 3.2-4.5 | 2.5 | Custom plan |
| OR across a join | 1.2-1.9 | 0.3 | `(a AND x) OR (b AND y)` implies `a OR b` |
| UNION ALL page | 0.6-1.2 | 0.2 | `MergeAppend` |

The first three remain 2 to 4 times slower than PostgreSQL at best, because of the discarded attempt.

## The price

Statements just over the limit pay for planning. pgbench with four clients, transactions a second, one run each:

| Statement | Generic | Custom |
|---|---|---|
| Sum of 601 rows by key | 4,093 | 3,327 |
| 100 correlated counts | 2,175 | 1,795 |
| OFFSET 5000 through an index | 487 | 505 |

Planning was 26% of the first one's profile. The measurement of row width below reads up to 256 rows, so it is now kept
for two seconds. That change was not timed.

In a news feed query over 500 rows, the discarded attempt was 30% of the statement's time, and planning 14%. So after four
long attempts in a row, a plan skips the next 15, and then tries one more. CPU for each query, in three alternating rounds
on 14 cores at a load average near 90: 3,670, 3,983 and 2,317 µs before, and 2,413, 1,676 and 2,881 after. The noise is as large as the gain.

The first version counted every execution that ended on a worker as long. With many clients its own predictions would
have kept a short statement there, so only real attempts count. Reusing the generic plan when the custom one has the same shape
would save the planning too. It was not built, since the next parameter value may need the other plan.

## Wrong guesses

- **Sizes are bytes divided by 24.** A day of 1,440 orders was estimated at 5,651 and ran in parallel for
  nothing. The planner now compares the estimate of a table's first rows with their number.
- **256 rows are cheap to read.** A table of 180 rows of 1 MB never reached 256, so it was not corrected, and ran on
  several threads. On a node with 320 MB, two queries that worked serially got 53200. The sample now ends at twenty blocks.
- **A key column is enough to tell a good index.** See the first table.

Unindexed columns still have fixed selectivities. The rows for each key of an index are now [sampled](composite-keys.md).

## Testing

With custom plans forced and partitions of 100 µs, the whole sqllogictest corpus gave the same three counts as before
(5,663,661 as expected), and `DifferentialIT` found no difference in 45 seeds of queries and writes.
