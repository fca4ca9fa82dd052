# A pool's close can throw an error of class 08 just after a commit

Status: open

**Found by** a developer (a model), by reading the fix of [an earlier bug](pooled-close-fails-after-commit.md).

**Symptom.** A HikariCP connection has state from a textual `SET`. `commit()` succeeds, the node fails, and `close()` throws 08003.
An application that retries on connection errors repeats the committed transaction.

**Cause.** The closure went unreported only if `commit()` or `rollback()` had met the failure. Here the pool's own reset of the
schema, isolation level or autocommit met it.

**Partial fix.** Any reset call that begins between transactions, and in which a node's failure closes the connection, returns normally.
The next new work gets 40001 with a chained 08003, on which the pool evicts the connection. Inside a transaction, errors are unchanged.

**Cost.** Such a setter no longer reports the closure itself.

**Why it stays open.** A connection without that state stays open when no node can be reached within `failoverTimeout`, so its reset
still throws 08001. Hiding that error would have to close every connection whose setter meets an outage, pooled or not. Deferring the
setter to the next node would accept an invalid value, which would then fail every reconnection. Neither was tried.

**Test.** `JdbcWrapperIT.nodeFailureAfterACommitDoesNotFailThePoolsReset`. `outageAfterACommitDoesNotFailThePoolsReset` is expected to fail.
