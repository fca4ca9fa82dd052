# A read after a write's lock wait misses the previous holder's commit

Status: open

**Found by** an independent tester (a model), with `lock_wait_still_misses_holder_commit.py`.

**Symptom.** An UPDATE or DELETE waits for a row lock and is rolled back. For up to one log sync, the session's next read lacks the
commit of the lock's previous holder. So can another session's read while the writer is open.

**Cause.** A commit releases its locks when it is logged. [A locking read waits](read-after-lock-wait-misses-commit.md) until that commit
is durable, but a plain write does not, and `ReadWriteTransaction.rollback` waits only if the transaction has written nothing.

**Fix.** None was tried. A wait at each write would allow one update of a contended row for each sync. The rollback could wait if
`LockStamps` has a pending holder for one of its keys, but failed commits roll back too, so that would delay their retries, and there was
no time to test it under contention. `SELECT ... FOR UPDATE` before the write avoids the bug.

**Test.** `LockFenceTest.readAfterARolledBackWriteSeesTheCommit`, which is expected to fail.
