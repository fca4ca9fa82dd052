# Single-row upserts and deletes on a secondary unique index deadlock

Status: fixed

**Found by** an independent tester (a model), with `upsert_deadlocks_with_delete.py`.

**Symptom.** At READ COMMITTED, 24 of 9,390 statements on two keys got 40P01. PostgreSQL 15 had none. No data is affected, and a retry succeeds.

**Cause.** An upsert that waits for the entry's inserter gets the entry's lock. It was released only at the
statement's end, so the upsert held it while it waited for the row. A `DELETE` locks the row first, and then the entry.

**Fix.** [Each wait first releases the discarded locks](discarded-lock-causes-deadlock.md).

**Cost.** See that entry.

**Test.** `KnownDifferencesTest.upsertThatAwaitedAnInsertDoesNotDeadlockWithADelete`.
