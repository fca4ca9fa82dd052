# SKIP LOCKED at SERIALIZABLE

## Problem

A `SKIP LOCKED` scan recorded no read, so that the workers of a queue would not conflict. Two transactions could each
find no booking of a room, insert one, and commit, though nothing was skipped.

## Options

All but the last were rejected on paper.

| Option | Why not |
|---|---|
| Validate the scan, except the skipped keys | Under a sort the scan reads every job, and other workers delete them |
| Validate only added rows | Right, but every urgent job that arrives fails all running workers of a priority queue |
| Ignore additions if `LIMIT` stopped the scan | Two `ORDER BY ... LIMIT 1` readers still skew, and a batch worker on a drained queue is never stopped |
| Ignore an addition unless its writer read what this transaction writes | Misses a cycle of three, and one through a later read |
| **Order the transaction before the addition where no cycle can follow** | Chosen |

## Decision

The returned rows are locked, and the removal of any other row changes nothing. So only an *addition* matters: a new
version that passes the filter, was not skipped, and sorts before the last returned row if the consumer stopped early.
`SkippingScan` is that predicate, over the table's rows, whichever index the plan used.

- An addition does not count if the scan would not return it at the new position: it is gone, or a third transaction
  has locked it.
- The snapshot never moves past one that counts. So the transaction has read nothing after it.
- A commit may pass it, and is then ordered before it. As in serializable snapshot isolation, a cycle needs an edge back
  in. So each commit keeps its reads, locked ones included, until it is pruned, and the commit fails if it overwrites a
  read of any commit since the addition, or if the adder was itself ordered early.
- A row that another worker removed after the snapshot is skipped without moving the snapshot. Otherwise most claims
  would move it, meet an addition and run again.

Transactions that write nothing leave no reads, and READ COMMITTED ones keep none. Such a reader can see the added row
without the worker's writes. To it, the worker skipped a row.

## Retries

pgbench, 16 clients on the coordinator, one run of 4 s each. A client inserts a job, then claims and deletes jobs in a
transaction block. The first version counted every addition, even one that had since been taken.

| Queue | The worker also updates | First version | Final |
|---|---|---|---|
| FIFO, with a backlog or drained | | 0 | 0 |
| Priorities, drained, `LIMIT 10` | | 0 | 0 |
| FIFO with a backlog | One shared row | 0 | 0 |
| Priorities | One of 1,000 rows | Not run | 0.3% |
| Priorities | One shared row | 47% | 27% |
| FIFO, drained, `LIMIT 10` | One shared row | 73% | 48% |

The last two remain. The shared row moves the snapshot past a job that the worker should have taken, and its last
writer may depend on that job. Telling whether it does needs the dependencies among all commits in between, which was
not built. Such workers belong at READ COMMITTED. So do jobs that outlast the history limit, since they now have a read
to validate. Throughput is in [undurable-commits.md](undurable-commits.md#cost).
