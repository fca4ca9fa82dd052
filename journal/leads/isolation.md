# Leads on READ COMMITTED and locks

| Lead | Verdict | Evidence |
|---|---|---|
| A nested or correlated `NOT EXISTS` is tested again after a wait | Fixed | [Entry](../bugs/nested-subquery-rechecked-after-lock-wait.md) |
| An inequality with `ANY` matches another row after a wait | Fixed | The same |
| A join with a `UNION ALL` of constants keeps its constant | Open, in the manual | PostgreSQL 15 tries all constants again. `IN` of such a union is fixed |
| Another number of volatile calls beside a set-returning function | Fixed, except three forms | [Entry](../bugs/volatile-call-missing-after-last-set-row.md) |
| `set_config` in `SET` or a subquery is ignored by the row lock | Fixed | [Entry](../bugs/lock-timeout-in-set-ignored.md) |
| `SKIP LOCKED` returns a row that it had skipped | Fixed | [Entry](../bugs/key-share-skip-locked-returns-released-row.md) |
| A waiting statement undoes its writes, and repeats its volatile calls | Fixed for 256 waiters on a node | [Entry](../bugs/lock-wait-undoes-statement.md) |
| A statement runs again for a row that was deleted beyond the history limit | Fixed | [Entry](../bugs/history-limit-misses-moved-row.md) |
| It misses a moved row whose key was reused | Fixed | The same |
| It runs again for a row that moved to another partition | Open, in the manual | Not tried. PostgreSQL's manual gives 40001 there |
| It runs again, or gets 40001, after a schema change | Open | [Entry](../bugs/ke10-read-committed-gets-40001.md); no new attempt |
| A volatile expression under the lock keeps its old value on a worker | Fixed earlier | `FullRecheckPlanner.findChangingSlots` counts volatile values, and `VolatileRecheckTest` passes |
| A serializable lock of an absent key needs the primary key alone | By design, now in the manual | Another condition must be tested before the lock. The absence is still validated |
| An absent key of a partitioned table is not locked | Fixed | [Entry](../bugs/absent-partitioned-key-is-not-locked.md) |
| An upsert that assigns a key does not block `FOR KEY SHARE` | Fixed | [Entry](../bugs/duplicate-does-not-wait-for-row-writer.md) |
| A duplicate does not wait for the row's writer | Fixed at READ COMMITTED | The same |
| Skipped keys stay locked, and deadlock | Fixed at READ COMMITTED | [Entry](../bugs/discarded-lock-causes-deadlock.md) |
| `LOCK` keeps a renamed table | Fixed, except three forms | [Entry](../bugs/lock-keeps-renamed-table.md) |
| The isolation level cannot change after `LOCK` | Open | [Entry](../bugs/kl19-transaction-modes.md); no new attempt |
| A failed wait for a deferred lock loses the savepoint | Open | [Entry](../bugs/deferred-lock-failure-loses-savepoint.md); no new attempt |
| `ROLLBACK TO SAVEPOINT` keeps table locks, and a cancel in a spill leaves only a rollback | Open, in the manual | Not tried |
| A deposed coordinator reveals a stale existence; followers with stalled disks | Not tried | |
