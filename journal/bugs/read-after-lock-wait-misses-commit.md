# A read after a lock wait missed the previous holder's commit

Status: open

**Found by** an independent tester (a model), with `read_after_lock_wait_misses_commit.py`.

**Symptom.** A session waited for in-flight writers with `BEGIN; LOCK TABLE ... IN SHARE MODE; COMMIT`, an advisory lock or FOR SHARE. Its
next read lacked their rows, which appeared later.

**Cause.** A commit releases its locks when it is logged. The next holder's replies waited only for the commits whose values they revealed,
and its next read ran on a replica, which has only durable commits.

**Fix.** In part. The grant of an advisory lock, or of LOCK TABLE, waits until every commit so far is durable. So does the
commit or rollback of a transaction that holds locks and has written nothing. One that commits a write follows those commits in the log.

Still open: the grant of a row lock does not wait. So another session's read can miss that commit while the lock is held, and so can the
same session's after a rollback of a write. Waiting at each grant was not tried: it would allow one locking read of a contended row for each sync.

**Cost.** Those replies wait for up to one log sync, so a contended advisory lock passes on at most once for each sync, as in
PostgreSQL. Not measured. A coordinator of an earlier release does not wait.

**Test.** `LockFenceTest`, where `otherSessionSeesTheCommitWhileARowLockIsHeld` is expected to fail.
