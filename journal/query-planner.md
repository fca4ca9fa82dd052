# Query planner

- Area: SQL
- Decision: One top-down pass, and index probes that switch to a hash table
- Measured: The switch: a million-row NOT EXISTS from 10 s to 4.0-4.6

## Problem

Plans are shared by all parameter values and are cached while tables grow from empty. There are no
statistics about values, only RocksDB's estimate of a table's size, which was 2.4 times too high for
one table of a million rows and 30% too low for another. So the aim is not the best plan for an
estimate. It is a plan that stays within a small factor of the best when the estimate is wrong.

## Design

Planning is one top-down pass. A node receives conditions, required slots, a useful order and a row
goal, and passes on what it can. That one mechanism gives predicate pushdown, column pruning,
parameterized views and groups, and ORDER BY ... LIMIT from an index. A memo of transformation rules
was not built: it earns its size only with estimates good enough to rank many alternatives.

Joins are left-deep. From each of the eight best first tables the planner adds the cheapest next
table greedily. `IN (query)` and an EXISTS that is correlated by equalities become joins with the
distinct keys, so the subquery can drive the join, as in `WHERE id IN (... LIMIT 10 FOR UPDATE)`.

The rules that make a wrong estimate cheap:

- An equality is never evaluated by rescanning. Every table counts as at least 1,000 rows, and an
  outer side that is not certain to be one row counts as at least ten.
- An index is preferred unless more than 10,000 probes are expected.
- Index probes switch to a hash table at run time, once they have cost as much as building it will.
- An index range is assumed to be small.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| EXISTS reads one row, so a scan is cheap | With no match, each run read the table: 53 s for 10,000 by 10,000 rows | The row goal is ignored when an equality can be hashed |
| Each access path can estimate its own row count | A filtered scan in key order expected 2% of the rows, and so a LIMIT made it look cheaper than the index on the filter | All paths take the least estimate |
| An open range is 5% of the table | `s.id > 999990` joined to a child table scanned the child and hashed the range | At most 1,000 rows, or 100 if closed |
| A budget that only stops hash alternatives bounds planning | Each level still planned its input twice. Forty nested IN subqueries did not finish in 4 s | Past 4,000 nodes, joins keep their written order: 174 ms |
| The row store's estimate of an index group is enough | It counts whole blocks, so groups of 100 and 150 counted as ten, and a join of five tables took 12 to 18 s in the plan that started from the smallest table | A sampled group is read, up to 256 entries, and a hash probe takes the index's count: 1.1 to 1.8 s on four cores |
| Any index is safe under 10,000 probes | An open range counts as 1,000 rows, so a self-join of 10,000 rows on an expression and `a.id < b.id` took 2.5 s, against 80 ms hashed | Not if the index serves no equality |
| Every OR can be tried as a union of ranges | 3,000 OR conditions took over 6 s | The first four are tried: 198 ms |
| A chain of UNION can nest | 900 branches overflowed the stack | One flat append: 57 ms |

A join of 200 tables plans and runs in 0.3 to 0.7 s with a cold JIT.

## Switching from probes to a hash table

`SELECT count(*) FROM account a WHERE NOT EXISTS (SELECT FROM shipment WHERE customer_id = a.id)`,
a million rows in each table, old and new alternating, load average about 32:

| Inner side | ms |
|---|---|
| An index seek for each outer row | 10,025, 10,112, 10,430 |
| Seeks, then a hash table | 4,339, 4,587, 4,040 |

A seek costs about 8 µs, since it opens a RocksDB iterator. This is still the widest gap to
PostgreSQL, which needs 0.2 s. A merge join would need about 1.5 s for its two scans alone, so it
was not built.

## Beside PostgreSQL 15

A million accounts and shipments and two million ledger entries. Both ran on one core with
`work_mem` at 16 MB; PostgreSQL had no parallel workers and no JIT. Quorate ran in the client's
process. Each cell is the range of three alternating runs in ms, at load average 32 to 41, so trust
the ratios only.

| Query | Quorate | PostgreSQL |
|---|---|---|
| Count 2M rows | 1,109-1,246 | 146-217 |
| Filter and sum 2M rows | 1,143-1,227 | 131-230 |
| LIKE over 1M rows | 962-984 | 255-362 |
| 1M rows into 30,000 groups | 1,075-1,423 | 469-567 |
| 2M rows into 1M groups | 2,308-2,877 | 1,719-2,003 |
| The ledger's check of balances against entries | 4,236-4,894 | 3,239-4,554 |
| Join 2M to 1M rows on random keys | 4,334-5,940 | 1,420-2,029 |
| Join 1M to 2M rows in key order | 2,427-3,593 | 1,329-1,878 |
| NOT EXISTS, 1M by 1M | 3,198-4,505 | 143-297 |
| count(DISTINCT) of 2M | 1,424-1,512 | 381-616 |
| First 10 of 1M by text | 758-956 | 228-242 |
| Sort 1M by text | 1,830-2,036 | 844-1,095 |
| Sort 1M by two integers | 942-1,451 | 593-982 |
| Running sum in 30,000 partitions | 1,505-1,825 | 900-1,359 |
| Moving sum of 101 rows | 837-994 | 591-668 |
| Sum of a series of 5M | 156-165 | 802-825 |
| 1M steps of recursion | 117-147 | 311-514 |

sysbench's four range queries of 100 rows took 44-112 µs, and 83-299 µs on PostgreSQL. That figure
includes a loopback round trip, which took 55-220 µs by itself, so the two are about even.

The executor adds 30 ns a row, as the series shows. The other 0.5 µs a row of a scan is in the
storage layer, and the profile puts its native time in RocksDB's `next`. That is the floor under
every line above.

[Custom plans](custom-plans.md) and [parallel queries](parallel-queries.md) came later, and changed most of these figures.
