# PL/pgSQL

- Area: SQL
- Decision: Bodies compile to closures over typed slots, their statements nest in the caller's, and code that commits runs in inner transactions
- Measured: 87% of PostgreSQL's `plpgsql` test before triggers; the ledger as functions commits 24,000 to 27,400 a second against PostgreSQL's 5,000 to 6,500, with four cores for each server

## Problem

Of 23 public schemas, 19 need PL/pgSQL. The [`DO` interpreter](do-blocks.md) had no variables or loops, and passed values as text.
The language must also fit an engine in which any statement can be discarded and run again.

## Options

Only the chosen options were built, so the others have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Variables in SQL | Each named variable or field is a parameter; the binder decides between it and a column | Replacing names in the text cannot apply `#variable_conflict`. Passing all slots would make each serializable scan retain them |
| `record` variables | One prepared statement for each combination of row types, at most 8 | PostgreSQL's error when a field's type changes between calls |
| Types of variables | Resolved while parsing; another catalog compiles the body again | One untyped tree for all catalogs: whether `a.b` is a field depends on the type of `a` |
| Simple expressions | The output of the ordinary plan of `SELECT expression`, evaluated directly if that plan has no effects | A second binder. An expression that calls a routine needs a frame, or a `STABLE` function would miss the caller's earlier writes |
| `FOR` over a query | The body runs inside the query's row callback, under a plan without helper threads | Buffering makes `EXIT` useless, and never ends for an endless recursive query |
| Cursors | Buffered at `OPEN` | A suspended frame can be kept only by the last operation of a statement |
| Custom plans | A nested statement is planned again only if its last run took 1 ms | Blocking mode, which decides at the top level, would plan each statement of a long loop again |
| `RAISE ... ERRCODE` | The code is a field of a P0001 error, and replaces it on the wire | As the error's state, 57P01 would close the session and 40001 would run the statement again |
| `COMMIT` | Each statement is a top-level statement of an inner transaction | Committing the session's transaction in mid-statement: a later conflict would need to resume the interpreter at that point |

## Exactly once

- Code that can commit is found by its tokens, following `CALL` by name. It costs other code nothing.
- Before its first commit with effects, it sends the session's node a reply tagged `COMMITTING` and waits for the answer.
  From then on that node never sends the statement again, and reports a lost coordinator as 08007.
- A call is replayable unless one of its nested statements is not. It counts as having taken locks that its text does not show.
- In local execution, nested statements share the access log of their statement. A locking clause or a deferred trigger invalidates it.
  At READ COMMITTED they run on the coordinator, since each needs a new snapshot.

## Wrong guesses

- Waiting for a reply barrier by polling hung the routing simulator, whose workers yield only in untimed waits.
- `SELECT writing_function()` looks like a read, so each call first tried the replica, after a quorum round. The statement's
  newest plan now predicts the route. The figures below precede that change, whose gain was not measured.
- An aggregate's language is `internal`, which range constructors already used as their mark.

## The ledger as functions

`FUNCTIONS=1 benchmarks/compare.sh`, with 100,000 shipments. Five servers and pgbench shared four cores of a busy host, and each figure is one run of 15 s.

| System | Write transactions a second | p99 |
|---|---|---|
| PostgreSQL 15, 32 clients | 3,211 | 22 ms |
| Quorate, 64 clients, after 30 s of warm-up | 1,729 | 85 ms |
| Quorate, 64 clients, after 50 s | 3,034 | 53 ms |

The goal of three times PostgreSQL is not met on four cores in all. With four for each server, commit d07b0b8b [reaches 4.1 to 5.4 times](../docs/performance.md#as-functions). In the last run above, the coordinator
took 11.0 s of CPU in 10 s, and each follower 4.5 to 6.3 s. Of 245 Java samples on the coordinator, 33% were in the function,
and 28% in its nested statements, so the interpreter itself is a small part.

One `DO` block on three nodes that shared four cores, one run each, against one PostgreSQL server:

| Loop | Quorate | PostgreSQL |
|---|---|---|
| 5 million additions | 0.50 s | 0.25 s |
| 200,000 inserts | 1.3 s | 1.0 s |
| 50,000 handled unique violations | 1.1 s | 0.6 s |
| 100,000 different `EXECUTE` strings | 3.0 s | 0.4 s |
| 100,000 assignments that extend an array | 1.6 s | 0.01 s |

## Remaining bottlenecks

1. Autocommit calls run on the coordinator. Running them on the session's node would spread that third of its work, at the price of a round trip for sequence values.
2. Each routine's statement in a transaction is confirmed at once, since its effects are unknown. Deferring its locks needs the effects that it really had.
3. Assigning or appending to an array variable copies it, so building one is quadratic.
