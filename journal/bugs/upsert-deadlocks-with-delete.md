# Single-row upserts and deletes on a secondary unique index deadlock

Status: open

**Found by** an independent tester (a model), with `upsert_deadlocks_with_delete.py`.

**Symptom.** At READ COMMITTED, 24 of 9,390 statements on two keys got 40P01. PostgreSQL 15 had none. No data is affected, and a retry succeeds.

**Cause.** An upsert that waits for the entry's inserter gets the entry's lock. `HeldLocks.discardLastRequest` releases it only at the
statement's end, so the upsert holds it while it waits for the row. A `DELETE` locks the row first, and then the entry.

**Fix.** None yet. The lock must be released before the wait for the row, also when a discarded attempt has taken it.

**Failed attempts.** None was built. Savepoints of nested statements hold positions in the list of locks, so a lock cannot simply leave that list.

**Cost.** None.

**Test.** `KnownDifferencesTest.upsertThatAwaitedAnInsertDoesNotDeadlockWithADelete`, which is expected to fail.
