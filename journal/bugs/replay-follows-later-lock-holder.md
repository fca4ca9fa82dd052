# In a failover, a waiter can get a lock before its holder's replay

Status: fixed

**Found by** an independent tester (a model), once, as part of [another bug](write-after-lock-wait-misses-commit.md). The simulator reproduces it.

**Symptom.** A session waits for a lock, and the coordinator fails. The session gets the lock, releases it and reads, but misses the holder's rows.
The holder then commits. The history is still strictly serializable.

**Cause.** Locks end with their coordinator. The successor grants them in arrival order, and knows nothing of a replay to come.

| Option | Why it was not built |
|---|---|
| Grant no lock until every node has replayed its transactions | A slow node would stop all writes, beyond the three seconds |
| Fail a replay if another transaction has had one of its locks | Most open transactions on hot rows would get 40001, although the promise is a replay unless a reply would differ |
| Replicate locks | Each lock would wait for a log sync |
| Check the granted locks in `LockStamps` | It has no modes, and its 524,288 slots are overwritten within seconds under load. Stamping rollbacks and table locks would cost every transaction |

**Fix.** A replay gets 40001 if a lock *that a coordinator had granted* has since been held in a conflicting mode. Deferred writes, the default on hot rows, held none and still replay.
`LockHistory` records releases only after a term starts or a channel is lost, until its 8 MB table is full. A replay that it cannot answer fails.
A coordinator that revokes locks logs that under `ReservedKeys.forLockRevocation`, since its successor would otherwise assume that they had lasted to the end of the term.

The first version logged only lost channels. A failed `COMMIT` whose reply was lost in a crash could then succeed in its replay, after another holder. So each rollback
that a session of another node has not requested is logged too, unless it ends the transaction's first request.

A crash could still lose a revocation that was not yet synced, and so hide a later holder that had committed nothing. The next holder's replies now wait for that sync, as for a previous holder's commit.
The revoked keys have their own 4,096 stamps: an ordinary stamp would make the replay see its own locks as contended, and one flag for all keys would delay every reply in a workload with many failed commits.

**Limits.** The check needs cluster version 4.

**Test.** `ReplayExclusionTest`, `LockHistoryTest`, and `LockFenceTest.holderDoesNotCommitAfterItsWaiterHasHadTheLockInAFailover`, which now accepts the holder's 40001.
