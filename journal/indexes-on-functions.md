# Indexes on users' functions

- Area: Catalog and schema changes
- Decision: An entry only locates a candidate; the row is read and tested
- Measured: A count of 10,000 rows through a PL/pgSQL function takes 23 to 25 ms instead of 7 to 10; a lookup of one row takes under 1 ms in both

## Problem

An entry is deleted by computing its key again. Whatever changes a function's result thus leaves entries of deleted rows and of old
versions. No list of such changes is complete, since an `IMMUTABLE` function can read a table or a setting.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Store the keys in the row | A new row format |
| Compute each row's key, and compare it with the entry | A reader would run functions of the table's owner that its query does not call, and an unbounded `ORDER BY` would omit rows |
| Test all of the query's own conditions, and skip the rows that were seen | Chosen |

The set of seen rows has only those that passed the conditions, and [spills](bugs/function-index-scan-exhausts-budget.md) beyond `work_mem`.
A scan of one key value needs none. A unique check reads the row of an entry that it meets. Only if that entry is stale does it
lock as for an [untrusted index](stale-indexes.md). The first version always did, so an upsert locked the entry before the row, and could deadlock with a `DELETE`.

A row can still lack its new entry, as in PostgreSQL, or come in the order of its old one. So `RoutineIndexes` rebuilds after the changes that it
can see. It does not if a body has the renamed label as a literal: that code fails until it is replaced, which is possible only after the
rename, and which rebuilds the index.
