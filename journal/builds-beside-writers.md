# Builds beside the writers of their sources

- Area: Transactions
- Decision: A serializable `CREATE TABLE AS` or materialized view build validates its reads; only a temporary target is serialized at its snapshot
- Measured: Correctness only. A build of over 1.5 s beside steady writers now gets 40001 unless it runs at READ COMMITTED

## Problem

A build waived its reads, so it was serialized at its snapshot, but its rows appeared at its commit. With a writer W of the source in
between, the build precedes W. A reader that follows W and misses the build [closes a cycle](bugs/refresh-is-not-serializable.md).
That reader need not read the source: to start after W's commit is enough. It need not read the target either: the absence of its name is enough.

Two promises conflicted: strict serializability, and a build that neither waits for nor fails from its sources' writers.

## Options

Only the last two were built.

| Option | Why not |
|---|---|
| A marker at the snapshot, and readers of the target wait for the commit | A wait is not enough. The reader's snapshot is fixed once it has read anything, and has W's change without the build's rows. So it must fail, as with [the reverted fence](bulk-loads.md#a-long-insert--select), which failed `pg_dump` |
| The marker, and a reader takes the target's definition and rows from the build's commit | Sound for `REFRESH`, but the reader's catalog is then no prefix of the log. For a new table, every failed name lookup and every scan of the system catalogs would have to wait. Followers would wait for a transaction whose outcome only a failover may decide, so a query would no longer be independent of DDL |
| Each snapshot that starts after W waits for the build | Sound, and stops all readers for the length of the build |
| Lock the sources for the whole build | Sound, and a default that can stop the ledger for minutes. `LOCK TABLE` gives it to those who want it |
| Keep the waiver if the target is temporary | **Chosen.** No other session can observe the target, so the transaction is like one that only reads |
| Validate, rerun, and lock the sources for at most 2.5 s from the fifth attempt | **Chosen** for every other target. It is the rule of `INSERT ... SELECT` |

At READ COMMITTED a build has the rows of its snapshot and ignores writers, which is PostgreSQL's behavior at its default level.

## Which attempts lock

`WriterExclusion` used to resolve the names of the client's statement, and only on a worker. It now takes the changed tables from the plan, which sees
through views, and `ExcludedTables` extends an attempt's request to its nested statements and builds. The test is whether a plan scans, not whether it is long:
a write by key waits for its row and does not fail, so it never takes a table lock.

The first version started the time limit for every nested `INSERT ... SELECT`. That canceled a long `UPDATE` whose trigger ran one, and a long routine that a later attempt
might have committed. Now a nested statement locks no source after a lock for an `UPDATE` or `DELETE`, and a routine that exceeds the limit runs again without locks.
The request's flags fill their byte, so the session cannot ask for one kind of lock alone.

A nested statement asks for its lock while the transaction may hold row locks. A writer that needs one of those rows during that wait, of at most 0.5 s, can get 40P01.
It takes four failed attempts first.
