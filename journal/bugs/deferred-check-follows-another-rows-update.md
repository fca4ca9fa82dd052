# An update of one child postponed the deferred checks of all others

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** A commit succeeded where PostgreSQL's gets 23503, because a later trigger had added the parent by then. After a row's move to another partition, one could also fail where PostgreSQL's succeeds.

**Cause.** A check had only the parent's key, so [any update or deletion](deferred-check-of-an-updated-child.md) left all checks of its table to the final run. A move was not recorded at all.

**Fix.** `ChildVersions` follows each child that left a check through updates, new keys and rollbacks. The early run checks that one row, at the position of its last write.
The final run is unchanged, so the order still decides only which transactions fail.

700 random transactions of child writes, savepoints and deferred triggers ran on three nodes and on PostgreSQL 18:

| Child table | Different outcomes before | After |
|---|---|---|
| Primary key | 56 | 1 |
| No primary key | 58 | 1 |
| Partitioned | 29 | 1 |
| `NOT VALID` foreign key | 55 | 1 |

In that one, a trigger updated a child's other columns during `SET CONSTRAINTS ... IMMEDIATE`, and PostgreSQL checked the child at once. With the same check, 2,000 transactions on each table had no difference.

**Still open** for the rows that are not tracked, which keep the earlier rule. Tracking all would cost every user of deferred keys memory, and shrink the largest load.

**Cost.** 160 bytes and the key for each deferred child, only in a database with a deferrable trigger, and only up to 5% of the transaction's memory limit.

**Test.** `ScriptTest` with `deferred-order.sql`, and `RoutineKnownIssuesTest.deferredCheckPrecedesALaterTriggerDespiteAnotherRowsUpdate`. Its `triggersUpdateChecksItsRowDuringSetConstraints` has the second case, and `deferredCheckPrecedesATriggerThatIsCreatedLater` is expected to fail.
