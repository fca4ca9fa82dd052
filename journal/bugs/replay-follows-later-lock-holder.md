# In a failover, a waiter can get a lock before its holder's replay

Status: open

**Found by** an independent tester (a model), once, as part of [another bug](write-after-lock-wait-misses-commit.md). The simulator reproduces it.

**Symptom.** A session waits for a lock, and the coordinator fails. The session gets the lock, releases it and reads, but misses the holder's rows.
The holder then commits. The history is still strictly serializable.

**Cause.** Locks end with their coordinator. The successor grants them in arrival order, and knows nothing of a replay to come.

| Option | Why it was not built |
|---|---|
| Grant no lock until every node has replayed its transactions | A slow node would stop all writes, beyond the three seconds |
| Fail a replay if another transaction has had one of its locks | Most open transactions on hot rows would get 40001, although the promise is a replay unless a reply would differ |
| Replicate locks | Each lock would wait for a log sync |

**Test.** `LockFenceTest.readAfterARollbackInAFailoverSeesTheCommit` is expected to fail.
