# Another session's read after a write's lock wait misses the previous holder's commit

Status: open

**Found by** independent testers (models), with `lock_wait_still_misses_holder_commit.py` and `known_lock_wait_issue_is_wider.py`.

**Symptom.** A write, its foreign key check or DDL waits for a lock. For up to one log sync after it returns, another session's read lacks the
commit of the lock's previous holder. So did the session's own next read, after a rollback.

**Cause.** A commit releases its locks when it is logged. [A locking read waits](read-after-lock-wait-misses-commit.md) until that commit
is durable, but a plain write does not, and `ReadWriteTransaction.rollback` waited only if the transaction had written nothing.

**Partial fix.** A transaction notes when `LockStamps` has a pending holder of a lock that it takes, or when it takes a table lock other than
an intent lock. If it then ends without a commit record, it releases its locks, and its reply waits for the earlier commits. The note outlasts
`ROLLBACK TO SAVEPOINT`.

**Cost.** One array read for each lock. Such a rollback or failed commit, and so its retry, waits for up to one log sync. A commit
with writes has no new wait. Not measured.

**Why it stays open.** Other sessions need a wait at each write, which would allow one update of a contended row for each sync, and undo
[that design](../undurable-commits.md). `SELECT ... FOR UPDATE` before the write avoids the bug.

**In a failover.** A tester saw once that the session's own read after a `ROLLBACK` missed the commit, when the coordinator was killed during it.
The simulator shows this if the successor lacks the commit record: the rollback returns at once, and the read precedes the replay of the holder's
transaction, which then commits. No fix was tried: the successor knows of neither the lock nor the replay to come.

**Test.** `LockFenceTest.readAfterARolledBackWriteSeesTheCommit` and `readAfterARolledBackImplicitLockSeesTheCommit`.
`otherSessionSeesTheCommitWhileAWriteHoldsTheLock` and `readAfterARollbackInAFailoverSeesTheCommit` are expected to fail.
`UndurableCommitTest` no longer awaits its rollbacks while the log is stalled.
