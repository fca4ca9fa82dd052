# After a paused portal, a driver reported a commit of a lost transaction

Status: fixed

**Found by** an independent tester (a model): `paused_portal_hides_lost_transaction.py`.

**Symptom.** asyncpg's `fetchval` of a query that takes advisory locks left the unnamed portal paused. After a failover, the next SAVEPOINT,
RELEASE or ROLLBACK TO got 40001, and COMMIT then reported no error. A COMMIT or ROLLBACK that got the 40001 left the block open.

**Cause.** A Query or Bind message first closes the unnamed portal. An error of that skipped the statement, and with it
[the handling of a failed savepoint command](failed-savepoint-commit-reports-success.md). So did an error of a Close message, and one of
preparing a bound portal for a SAVEPOINT.

**Fix.** In an explicit block, `TransactionBlock` keeps an error of closing a portal for the next statement, like that of a failed ROLLBACK TO.
A Close that Sync follows still reports its own. The error of SAVEPOINT is recorded around all of its work.

**Cost.** After RELEASE or ROLLBACK TO, the client learns of the error one statement later.

**Test.** `FailedSavepointRollbackTest.statementHandlesTheErrorOfClosingAPausedPortal` and `commitRepeatsTheErrorOfSavepointWithAPendingPortal`.
