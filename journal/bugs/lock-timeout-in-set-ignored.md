# A row lock ignores a `lock_timeout` from its statement's SET list or subquery

Status: fixed

**Found by** an independent tester (a model), with `lock_timeout_in_set_or_subquery_ignored.py`.

**Symptom.** A statement with `set_config('lock_timeout', '20', true)` in an `UPDATE`'s `SET`, or in a subquery of a locking select list, went on
waiting for its row. PostgreSQL 15 gives 55P03.

**Cause.** These expressions were evaluated after the row lock. [The earlier fix](select-list-lock-timeout-ignored.md) covered only a call in the select list itself.

**Fix.** `Binder.maySetLockTimeout` searches the syntax tree, with its subqueries. Such an `UPDATE` computes all assignments before the lock, and again if the row has changed.
A call inside a user's function, or in a `MERGE`, still follows the lock.

**Cost.** Such an `UPDATE` reads its row first, so it does not lock an absent key.

**Test.** `KnownDifferencesTest.updateSetsItsLockTimeoutBeforeItWaits`, `DdlLockTest.subqueryOrAssignmentSetsTheLockTimeout`, and `LockWaitVariantsTest` and `LockWaitRoutesTest`.
