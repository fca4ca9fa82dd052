# Plans for composite keys

- Area: SQL
- Decision: Index prefixes are sampled, and a range with more conditions counts as smaller
- Measured: Order entry from 1,383-1,671 µs to 855-1,053, with two other changes

## Problem

Every workload so far had keys of one column, or a parent's key and a line number. An order-entry mix in the shape of
TPC-C (`benchmarks/orders`) has keys that all start with a warehouse, as those of any multi-tenant schema start with
the tenant. A lookup of three rows by name was 17% of its statement time, and planning statements again another 13%.

The planner assumed that at most ten rows share the first column of an index, five the first two, and so on. So a
warehouse's 10,000 stock rows looked cheaper than a few probes. Of eleven ordinary statements on that schema,
nine had a bad generic plan:

| Statement | Rows needed | Rows read |
|---|---|---|
| A district's customers by name, with an index on exactly that | 3 | The district's 300 |
| A customer's latest order, likewise | 1 | The district's orders, backward |
| Stock for the items of one order | 10 | 10,000 |
| Stock joined to an array of five items | 5 | 10,000 |

[Custom plans](custom-plans.md) hid the worst: after 400 rows the statement was planned again, correctly, on every execution.
A scan under 400 rows was never corrected. Either way the wider range enters the read set.

## Options

| Option | Verdict |
|---|---|
| Guess from the schema, such as N^(1 - p/k) rows for p of a key's k columns | `stock (warehouse, item)` and `order_item (order, line)` have the same shape, and 10,000 against 3 rows. Not built |
| Measure the first execution's parameter values | One busy customer would set the plan for all, and a join's probes have no values. Not built |
| Sample the index whenever a generic plan is made | Five seeks on an event loop, which can cross any number of tombstones, for statements that were fine. Not built |
| **A range that enforces a subset of another's conditions has 50 times its rows** | Chosen. It needs no data. At worst it prefers a secondary index to the table, at seven times the cost for each row |
| **Custom plans sample the index, and later generic plans use the sample** | Chosen, for joins. Only a statement that has proved long pays |

A sample is five keys spread over the key space, and for each prefix length the median of RocksDB's size estimates.
It counts for at most 1,000 rows and a tenth of the table, because a parameter may be a rare value, and the index must
still beat a full scan. A generic plan that depends on sizes already expires after a few seconds.

Together they corrected eight of the nine plans. The last reads 98 rows for 10, and is corrected
once that passes 400.

## Wrong guesses

- **Samples of two indexes agree.** 300 narrow entries fit in one block and measured as none, while the same rows of the
  table measured as 275. A page of 20 orders then read and sorted 390. Ranges with the same conditions now share the larger estimate.
- **The mix cost 2.5 times PostgreSQL's CPU.** In that first run the JIT was 40% of the process. Warm, it was 1.0 to 1.3 times.
- **A statement with one table needs no sizes.** It does when it joins the table to `unnest`.

## Results

One node with 8 warehouses and 32 clients, 6 s after a warm-up, in three alternating rounds on fresh data. The 14 cores were shared, at
a load average of 70 to 105 and 0.2% steal, so CPU time is the steadier figure. "After" is commit ba47f24, which also has
[empty ranges](empty-ranges.md) and the skipped attempts of [custom plans](custom-plans.md). With this change alone, one run cost 1,198 µs.

| Build | Transactions a second | Server CPU for each, µs |
|---|---|---|
| Before | 2,160, 1,890, 2,138 | 1,407, 1,671, 1,383 |
| After | 3,337, 4,062, 5,873 | 1,053, 895, 855 |
| PostgreSQL 18, no standby | 2,514, 3,256, 3,489 | 1,450, 1,257, 1,327 |

At most 0.7% of the transactions were retried with 40001, before and after.
