# A pool's close threw an error of class 08 just after a commit

Status: fixed

**Found by** a developer (a model), by reading the fix of [an earlier bug](pooled-close-fails-after-commit.md).

**Symptom.** A HikariCP connection has state from a textual `SET`. `commit()` succeeds, the node fails, and `close()` throws 08003.
Without such state, it throws 08001 if no node can be reached within `failoverTimeout`.
An application that retries on connection errors repeats the committed transaction.

**Cause.** The closure went unreported only if `commit()` or `rollback()` had met the failure. Here the pool's own reset of the
schema, isolation level or autocommit met it.

**Fix.** Any reset call that begins between transactions, and in which a node's failure closes the connection, returns normally.
The next new work gets 40001 with a chained 08003, on which the pool evicts the connection. Inside a transaction, errors are unchanged.

A connection without that state stays open. If a reset call between transactions reaches no node, it is recorded for the next physical
connection, and so are the reset calls that follow it, without a further wait. The next `isValid` returns false, so that a pool replaces the
connection. A value that pgjdbc refuses still gets 08001, since it would fail every reconnection. A `setSchema` that would begin a transaction is [deferred as part of it](pool-schema-reset-fails-after-commit.md).
Closing the connection was rejected, because one outside a pool would then not outlive an outage.

**Cost.** Such a setter no longer reports the closure or the outage itself. A transaction that begins with one can wait twice
`failoverTimeout` for its 08001.

**Test.** `JdbcWrapperIT.nodeFailureAfterACommitDoesNotFailThePoolsReset`, `outageAfterACommitDoesNotFailThePoolsReset` and
`validSettersDuringAnOutageApplyOnTheNextNode`.
