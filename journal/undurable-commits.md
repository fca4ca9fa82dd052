# Replies and undurable commits

- Area: Transactions
- Decision: An update is evaluated on every value that a failover could leave
- Measured: Costs 0.3 µs an update, and 30 ns for each pending version

## Problem

Locks are released when a commit record is appended, so the next writer of a row reads a version that a failover can
still lose. A reply waited for such a commit only if it changed a column of `WHERE` or `RETURNING`. The assumption was
that a column which only feeds `SET` cannot be observed. It was wrong in four ways:

| Channel | Example, with `b = 42` pending |
|---|---|
| The value | `SET a = b RETURNING a`, or a generated column in `RETURNING` |
| A side effect | `SET a = set_config('x', b::text, false)::int` |
| The absence of an error | `SET a = 1 / b`; a `CHECK`, `NOT NULL`, overflow, unique key or foreign key that passes |
| The absence of a row | `SET indexed = b`, then a scan of the old index range, which meets no pending version |

Even `balance = balance + x` is of the third kind, since it can overflow.

## Options

| Option | Result |
|---|---|
| Wait for every column that an update reads | Correct, but a hot row is then locked across a quorum round. Not built: [releasing locks at durability](throughput.md) has that cost, and ran at 7,635 against 12,969 or more with `HOT_PERCENT=100` |
| Test the oldest and the newest version | Wrong. With stock going 10, 0, 10, a decrement passes at both ends and fails between |
| Keep each column's bounds, as escrow locking does | Constant time, but only for monotonic arithmetic, and the transaction layer would have to decode rows. Not built |
| **Evaluate the update on every value that can survive** | Chosen |

## Decision

The commits that survive are a prefix of the log, so a row has one possible value for each pending version.
`UpdateDependencies` puts each column that an update reads in one of two sets:

- **Revealed**: it reaches an index, a foreign key, `RETURNING`, a subquery or a volatile function. The reply waits.
- **Tested**: it can only make the update fail. `ReplyDependency` walks the pending versions from the newest, and the
  assignments and constraints run on the value before each. The reply waits for the first commit whose loss would
  cause an error, and for none after it.

The walk stops after 256 versions and waits for the rest, or a stalled quorum would make the work under the lock
quadratic. A second update of the same columns in one transaction waits, because its input is derived from values that
are no longer in the chain.

One more leak came with READ COMMITTED statements that keep their snapshot across a lock wait: an error waited for the
snapshot's commits, but could show a newer row. It now waits for the last commit.

A later fix made [every reply wait for its locks' previous holders](bugs/write-after-lock-wait-misses-commit.md), so a forwarded
increment in a transaction block now waits too.

## Cost

Thread CPU time of `BEGIN`, a decrement under a `CHECK`, and `ROLLBACK`, in process with the log stalled. Three
alternating runs, each the best of ten batches, on a busy host. "After" includes the validation of
[SKIP LOCKED](skip-locked.md) and of [catalog reads](catalog-reads.md).

| Pending versions | Before, µs | After, µs |
|---|---|---|
| 0 | 1.12, 1.11, 1.29 | 1.77, 1.41, 1.43 |
| 10 | 0.98, 1.36, 1.26 | 1.50, 2.01, 1.32 |
| 100 | 1.62, 1.58, 1.21 | 4.69, 3.98, 5.49 |

That is about 0.3 µs for an update, and 30 ns for each pending version. `benchmarks/contention.sh 8` ran alternately on
the same host, whose load average rose from 34 to 138. It shows no collapse, and can resolve nothing finer:

| Transactions a second | Before | After |
|---|---|---|
| Ledger | 7,171, 4,304, 2,430 | 11,062, 4,989, 3,134 |
| `HOT_PERCENT=100` | 6,014, 4,776, 3,041 | 10,950, 4,422, 3,639 |
| One row with a `CHECK` | 940, 1,194, 729 | 1,029, 942, 900 |
| Priority queue | 3,084, 2,615, 2,130 | 3,458, 2,600, 2,168 |

An increment of an indexed column in a transaction block now waits for the previous commit of that row. That was not timed.
