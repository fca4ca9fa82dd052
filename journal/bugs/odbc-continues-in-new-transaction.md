# psqlODBC continues in a new transaction after its own statement fails

Status: fixed

**Found by** an independent tester (a model): `odbc_catalog_call_commits_partial_transaction.py`. A developer (a model) inferred the case of
SAVEPOINT from [an earlier bug](automatic-savepoint-meets-failover.md), and did not run it with the driver.

**Symptom.** After a failover, `SQLTables` gets HY000. A loader that continues commits rows 4 to 6 without rows 1 to 3.

**Cause.** The driver answers an error of its catalog query, or of its automatic SAVEPOINT, with ROLLBACK and a new BEGIN. SAVEPOINT still fails at
once with 54000 or 53200 at a session's limits. In the script's sequence, an earlier SAVEPOINT used to fail the block first, so the
fix of that earlier bug exposed it. On PostgreSQL 15 the script also stores only rows 4 to 6, if a revoked privilege fails the catalog query.

**Fix.** The server cannot tell that ROLLBACK from an application's retry, so the driver's statement must not fail. A lost transaction's catalog query runs again
in a transaction that never commits, and the error is deferred. That answer would miss the transaction's own DDL, and a savepoint that was kept despite its
refusal would exceed the limit, so those two cases close the connection, as a crash of PostgreSQL does.

The first design covered only queries of catalog tables. The driver's log showed that it also sends `SELECT current_schema()` and `SHOW max_identifier_length`, and ignores their errors.
With psqlODBC 13.02 and a killed coordinator, 33 combinations of catalog call, fetch mode and earlier error were run: c8213dc3 stored rows 4 to 6 in four, and the fix stored nothing in all.

**Cost.** The application learns of the error one statement later.

**Test.** `DriverQueryFailureTest`.
