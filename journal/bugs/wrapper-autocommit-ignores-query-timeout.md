# An autocommit write through the wrapper ignored its query timeout

Status: fixed

**Found by** an independent tester (a model): `wrapper_autocommit_ignores_query_timeout.py`.

**Symptom.** A frequent UPDATE waited for a row lock without limit, and then committed.

**Cause.** Its lock was deferred to the COMMIT that the wrapper adds, which pgjdbc's timer and `cancel()` do not cover.

**Fix.** `InterruptibleCommit` sends COMMIT as a statement, with the rest of the timeout and the cancel requests. A first attempt
covered only the query of the ID, on the wrong guess that it takes the locks.

**Cost.** None measured.

**Test.** `JdbcWrapperIT.deferredLockWaitOfAnAutocommitWriteCanBeInterrupted`.
