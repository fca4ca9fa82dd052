# CREATE INDEX CONCURRENTLY ignored lock_timeout and deadlocks

Status: fixed

**Found by** an independent tester (a model), with `concurrent_index_ignores_lock_timeout.py`.

**Symptom**: It waited without end for an open writer, also for one that waited for an advisory lock of its session.

**Cause**: `SideTransactions.run` retried without limit, outside the session's lock group.

**Fix**: The statement's own transaction waits for writers. For other locks, `SideTransactions.run` counts its attempts
against `lock_timeout`, joins the lock group from the second attempt, and reports a deadlock.

**Cost**: None.

**Test**: `ConcurrentIndexTest.buildObeysTheLockTimeout` and
`OpenTransactionDdlTest.deadlockThroughAConcurrentIndexBuildIsDetected`.
