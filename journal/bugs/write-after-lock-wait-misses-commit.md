# Another session's read after a write's lock wait missed the previous holder's commit

Status: fixed

**Found by** independent testers (models), with `lock_wait_still_misses_holder_commit.py` and `known_lock_wait_issue_is_wider.py`.

**Symptom.** A write, its foreign key check or DDL waited for a lock. For up to one log sync after it returned, another session's read lacked the
commit of the lock's previous holder. So did the session's own next read, after a rollback.

**Cause.** A commit releases its locks when it is logged. [A locking read waited](read-after-lock-wait-misses-commit.md) until that commit
was durable, but a plain write [did not](../undurable-commits.md), although its reply reveals that the holder has ended.

**Fix.** Every reply waits for the pending commits that have held one of its transaction's locks: `StatementRunner.dependOnLockHolder`. For a row, that is the commit
in `LockStamps`. For a table lock other than an intent lock it is the last commit, since intent locks leave no stamp. An end without a commit record waits too,
which was the first, partial fix.

A deferred write holds no lock, so it still waits for no one. A failover [can also change the order of the holders](replay-follows-later-lock-holder.md).

**Cost.** A row that forwarded writes in transaction blocks contend for, as at READ COMMITTED, passes on at most once for each sync, as in PostgreSQL.
A pending foreign key check counts as a holder. Autocommit statements and the commits of deferred writes have no new wait.

**Test.** `LockFenceTest.otherSessionSeesTheCommitWhileAWriteHoldsTheLock` and `otherSessionSeesTheCommitOnceALocalWriteHasItsLock` fail without the fix.
The first no longer covers a deferred write. `UndurableCommitTest` and `DurabilityTest` now expect an increment to wait.
On real processes with syncs of 60 ms, 12 of 16 cases of writes and DDL missed the commit before the fix, and none after.
