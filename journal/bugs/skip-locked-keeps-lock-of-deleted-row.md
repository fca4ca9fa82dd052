# SKIP LOCKED and NOWAIT kept the lock of a deleted row's key

Status: fixed

**Found by** an independent tester (a model), with `skip_locked_keeps_lock_of_reused_key.py`.

**Symptom.** At READ COMMITTED, a query kept the lock of a key whose row was deleted after its snapshot. Other workers skipped a new
row at that key, and an INSERT of the key waited.

**Cause.** `lockTarget` discards its own request for a deleted row, but nothing discarded the `tryLock` before it.

**Fix.** `LockRows` uses `tryLockRow`, which discards the request for such a row. As for a query that waits, the lock ends with the statement.

**Cost.** One more lookup for each lock that SKIP LOCKED or NOWAIT gets at READ COMMITTED. Not measured.

**Test.** `SkipLockedDeletionTest`.
