# Executor model

- Area: SQL
- Decision: All operators of an execution share one frame of slots
- Measured: A prepared point read takes 109-159 ns

## Problem

A prepared point statement may cost about 3 µs in the SQL layer, so a plan must be built once and
shared by all sessions. The same executor must also run joins, correlated subqueries, LATERAL and
recursive queries, and stream their rows.

## Options

Only the last was built, so the others have reasons and no numbers.

| Option | Verdict |
|---|---|
| Operators pass row arrays | Every join copies, and every reordering of joins renumbers the columns in every expression. Outer references need a second mechanism |
| Column batches | Best for scans, but a batch is overhead for one row, and storage delivers one row for each JNI call |
| Generated bytecode | Class loading and a cold JIT for every new statement text |
| One frame for each execution | Chosen |

Every column of every relation in a statement has its own slot in one `Object[]`. A cursor writes
the slots that it produces and returns true or false. It follows that:

- A bound expression stays valid wherever the planner moves it.
- An outer reference is a slot that a subtree reads and does not write. LATERAL, correlated
  subqueries and index joins are all one thing: an operator that is opened again.
- One join operator is enough. Over a parameterized scan it is an index join, and over `HashLookup`
  a hash join. The same `HashLookup` under a correlated subquery gives what decorrelation would,
  without rewriting the query.
- Execution state is in the frame too. `FrameCache` keeps a value while the slots that it depends on
  are unchanged, which covers subquery results, hash tables, CTEs and stable functions.

The price is one rule. An operator that writes held rows back to the frame while its input is still
open (sorted aggregation, windows, incremental sort) must restore the input's last row before it
reads on, because a join below may still be using those slots.

## Point statements

`SELECT balance FROM account WHERE id = $1` over 1,000 cached rows, in one process, 500,000 calls a
round, on a shared 32-core machine at load average 24. Rounds three to six:

| Path | ns a call |
|---|---|
| `Transaction.get` inside `runStatement` | 48-68 |
| The prepared statement | 109-159 |

Parsing, planning and running a new text of that shape took 10 µs by the sixth round of 20,000, and
100 µs in the first, while the JIT was cold.

## Locks and validation

Columns that only SET, RETURNING or the select list read are decoded after the lock, from the newest
version. They stay out of the scan's column mask, so a concurrent change to them forces no rerun.
A key with no other condition is locked and read in one call. With another condition the row is read
first, since PostgreSQL does not lock a row that fails it.

SKIP LOCKED scans without ordinary validation, or every worker of a queue would conflict with the others; see [skip-locked.md](skip-locked.md).
The first version rechecked a row only if it differed from the scanned value. Eight clients making
8,000 claims through a secondary index then took 1,381 jobs more than once: a lock advanced the
snapshot under the open index cursor, so an old entry located a new row, and the index condition was
no longer part of the filter. An unvalidated index scan now tests the row in full. Each of five queue
patterns then claimed every job once, at both isolation levels.

## Testing

- Scripts with results recorded from PostgreSQL 15 run twice, with `work_mem` at 64 MB and at 64 kB.
- Random joins and subqueries over random indexes, compared with PostgreSQL, found one wrong answer
  in the first 2,000 queries and none in the 52,500 after the fix. The subquery operator had taken
  any hash table at the root of its plan for the hashed form of IN.
- sqllogictest found no wrong answer, and 183 errors that PostgreSQL does not raise. Most were
  `NULL < x / 0`: PostgreSQL folds a strict call that has a null constant, and never divides.
  Doing the same left 30. docs/compatibility.md has the totals.
