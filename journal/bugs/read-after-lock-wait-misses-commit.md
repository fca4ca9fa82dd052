# A read after a lock wait missed the previous holder's commit

Status: fixed

**Found by** an independent tester (a model), with `read_after_lock_wait_misses_commit.py`.

**Symptom.** A session waited for in-flight writers with `BEGIN; LOCK TABLE ... IN SHARE MODE; COMMIT`, an advisory lock or FOR SHARE. Its
next read lacked their rows, which appeared later.

**Cause.** A commit releases its locks when it is logged. The next holder's replies waited only for the commits whose values they revealed,
and its next read ran on a replica, which has only durable commits.

**Fix.** The grant of an advisory lock, or of LOCK TABLE, waits until every commit so far is durable. So does the
commit or rollback of a transaction that holds locks and has written nothing. One that commits a write follows those commits in the log.

A statement with a locking clause waits likewise if `LockStamps` has a commit that is not applied yet for one of the rows that it locks,
or for their table. The first fix omitted the table, as an independent tester (a model) showed with `lock_wait_still_misses_holder_commit.py`.
An access log does not tell such a lock from a write's, so `Replayer` looks at the statement. A plain write
was [fixed later](write-after-lock-wait-misses-commit.md).

**Cost.** Those replies wait for up to one log sync, so a contended advisory lock, or a row that locking reads contend for, passes on at most
once for each sync, as in PostgreSQL. The foreign key check of a pending commit counts as a holder, and so does one with a table lock in any mode.
With e6e71cdd, two pgbench workloads that take `FOR UPDATE` on hot rows were about 25% slower, and three others within 5%, in one 4 s run each on a busy host. A coordinator of an earlier
release does not wait.

**Test.** `LockFenceTest`.
