# Plans for composite keys

## Problem

Every workload so far had keys of one column, or a parent's key and a line number. An order-entry mix in the shape of
TPC-C (`benchmarks/orders`) has keys that all start with a warehouse, as those of any multi-tenant schema start with
the tenant. It cost 2.5 times PostgreSQL's CPU, and a fifth of its statement time was on workers, though no statement needs over 400 rows.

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

The first rule alone corrected three of the nine plans, and sampling five more. The last reads 98 rows for 10, and is corrected
once that passes 400.

## Wrong guesses

- **Samples of two indexes agree.** 300 narrow entries fit in one block and measured as none, while the same rows of the
  table measured as 275. A page of 20 orders then read and sorted 390. Ranges with the same conditions now share the larger estimate.
- **A statement with one table needs no sizes.** It does when it joins the table to `unnest`.
