# SKIP LOCKED at SERIALIZABLE

- Area: Transactions
- Decision: `SKIP LOCKED` validates the added rows that no other worker has taken
- Measured: Costs no retries on a FIFO backlog, and 29% with priorities

## Problem

A `SKIP LOCKED` scan recorded no read, so that the workers of a queue would not conflict. Two transactions could each
find no booking of a room, insert one, and commit, though nothing was skipped.

## Options

The last two were built.

| Option | Why not |
|---|---|
| Validate the scan, except the skipped keys | Under a sort the scan reads every job, and other workers delete them |
| Ignore additions if `LIMIT` stopped the scan | Two `ORDER BY ... LIMIT 1` readers still skew, and a batch worker on a drained queue is never stopped |
| Ignore an addition unless its writer read what this transaction writes | Misses a cycle of three, and one through a later read |
| Order the transaction before the addition where no writer can close a cycle | Built first (2be6f2a), and removed: a read-only transaction can close one |
| **Validate added rows, except those that another worker has taken** | Chosen. An urgent job that nobody takes fails the running workers |

## Decision

The returned rows are locked, and the removal of any other row changes nothing. So only an *addition* matters: a new
version that passes the filter, was not skipped, and sorts before the last returned row if the consumer stopped early.
`SkippingScan` is that predicate, over the table's rows, whichever index the plan used.

- An addition does not count if the scan would not return it at the new position: it is gone, or a third transaction
  has locked it.
- Neither the snapshot nor the commit moves past one that counts. So the scan gives the same result at the commit.
- A row that another worker removed after the snapshot is skipped without moving the snapshot. Otherwise most claims
  would move it, meet an addition and run again.

## Why ordering the worker early failed

That design let a commit pass an addition, and ordered it before the adder. As in serializable snapshot isolation, a
cycle needs an edge back in, so each commit kept its reads, and a worker failed if it overwrote one of them.

Transactions that write nothing leave no reads: they run on any replica. The first judgement was that this is harmless,
since to such a reader the worker has skipped a row. It is not. W finds no booking of a room and marks it free; A
books it and is acknowledged; R sees the booking and no mark; W commits. W precedes A, A precedes R, and R precedes W,
and no row was locked during W's scan. `refusesCycleThroughAReadOnlyTransaction` is that schedule.

| Repair | Why not |
|---|---|
| Readers report their reads to the coordinator | Every read-only transaction pays, and followers no longer answer alone |
| The adder's reply, or readers, wait for the worker | A producer would wait for the longest running job |
| Order early only if `LIMIT` stopped the scan | The same cycle, over "this was the first row" |

Removing it also took the list of locked reads off every serializable write.

## Retries

pgbench, 16 clients on the coordinator, one run of 4 s each on an overloaded machine. A client inserts a job, then
claims and deletes jobs in a transaction block. The share of transactions that were retried:

| Queue | The worker also updates | Ordered early | Validated |
|---|---|---|---|
| FIFO with a backlog | Nothing, or one shared row | 0 | 0 |
| FIFO, drained, `LIMIT 10` | | 0 | 20% |
| Priorities | | 0 | 29% |
| Priorities, drained, `LIMIT 10` | | 0 | 20% |
| Priorities | One shared row | 30% | 31% |
| FIFO, drained, `LIMIT 10` | One shared row | 56% | 54% |

None failed in 100 tries. A version that counted every addition, even one that had since been taken, retried 47% and
73% of the last two. These retries are the price of a serial order: the worker did miss a job that was free. Workers
that do not care belong at READ COMMITTED. So do jobs that outlast the history limit, since they have a read to
validate. Throughput before the removal is in [undurable-commits.md](undurable-commits.md#cost).
