# Conflicts between schema changes

- Area: Catalog and schema changes
- Decision: A statement is rerun if it takes a lock that a change committed since its start has held
- Measured: All 4,385 generated pairs of statements equal a serial order; without the new locks, the 12 known races do not

## Problem

[Concurrent schema changes](concurrent-schema-changes.md) derive their locks from the records that they write. A statement also locks
what it only reads, and a waiter could not see those locks in the committed records. Other reads had no lock at all: those of a partition's
ancestors, and of what a function uses. Five scripts showed catalogs and rows that no serial order gives.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Rerun after any concurrent change | A stream of `TRUNCATE` would repeat a long validation until it gets 40001 |
| Rerun after any wait | The other change can also commit just before the lock is requested |
| Lock every object that the statement looked up | An index build would block DDL on sibling partitions and on referenced tables, which tests forbid |
| Keep the locks of each committed change, and add the missing ones | Chosen |

All DDL of a term runs on one node, so the locks stay in its memory, in a list that only running statements refer to. No format changes.

## Evidence

`SchemaChangePairTest` starts the second statement of a pair while the first is uncommitted. It compares both SQLSTATEs, the catalog and some probes with both serial orders.
It found that a new overload must conflict too. CI runs the known races and a sample; `-DschemaChanges.allPairs=true` runs all.
