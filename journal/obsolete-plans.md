# Plans that outlive their catalog

- Area: SQL
- Decision: Every use of a table compares the plan's commit with the table's last change
- Measured: Not timed; `ObsoletePlanTest` combines statements, concurrent changes and isolation levels

## Problem

A plan has storage IDs, indexes, partitions and privileges. Its snapshot can move past a schema change: to catch up, for a lock, for a
load, or in a nested statement. Several scripts lost or leaked rows that way. The existing checks ran once, when a lock or a read was new to
the transaction, so whoever came first hid the change from an older plan.

## Options

| Option | Judgment |
|---|---|
| Check each key's storage ID against the discarded ranges | It costs every read and write, and misses a new index or constraint. Not built |
| Rerun after any schema change | A `COPY` or a load cannot rerun, and an `UPDATE` of many partitions already restarted at each one. Not built |
| Record all partitions before the first row | A serializable writer would then fail for DDL on a partition that it prunes. Only READ COMMITTED loads do it |
| Compare the plan's commit with the table's last change, at every use | Chosen |

## Decisions

- **The plan's commit belongs to the statement frame.** A nested statement has its own, and a cursor keeps that of its opening.
- **A write lock remembers the oldest plan that it admits.** `SchemaAccess` notes the table's last redefinition when the lock is taken,
  since later changes either wait for the lock or need no new plan. The map exists only if the schema changed during the transaction, so a
  short statement pays one comparison for a new lock and one null check for a held one.
- **A redefinition is any change of the table's record, or a lock that excludes writers.** No list of statements is kept.
- **`AlterationLog` is exact for the last 32,768 IDs.** The earlier 16,384 hashed slots had false positives, which is why loads had
  switched the check off.
- **A statement's own routines** get 55006 for a change of a table in use, checked after the last edit. What PostgreSQL allows and a plan
  would miss is looked up again: `ExecutionContext.withCurrentCatalog`. Replacing the statement's catalog instead would let the lazily
  compiled parts of a shared plan keep uncommitted definitions.

## Limits

A statement that began before a `REVOKE` can still see later rows if its snapshot catches up. A serializable load or cursor that reaches a partition after
its replacement gets 40001, where PostgreSQL makes the DDL wait. A READ COMMITTED load records all partitions first, and so keeps its snapshot.
