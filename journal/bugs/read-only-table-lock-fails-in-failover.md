# A READ ONLY transaction with a table lock got 40001 in every failover

Status: fixed

**Found by** an independent tester (a model), in the code or the manual.

**Symptom.** `BEGIN READ ONLY`, a query and `LOCK ... IN SHARE MODE` failed at the next statement, although no one else had wanted the table.

**Cause.** Every request that such a transaction sent to the coordinator forbade its replay.

**Fix.** `LOCK` is recorded, and replayed before the next statement or the commit, with the check of exclusion. The snapshot stays on the session's node.
A revealed ID cannot be replayed, since the successor has recorded it as aborted. Advisory locks are not replayed in any transaction.

**Cost.** None.

**Test.** `ReadOnlyLockTest.uncontendedTableLockIsTakenAgainAfterAFailover`.
