# psqlODBC continues in a new transaction after its own statement fails

Status: open

**Found by** an independent tester (a model): `odbc_catalog_call_commits_partial_transaction.py`. A developer (a model) inferred the case of
SAVEPOINT from [an earlier bug](automatic-savepoint-meets-failover.md), and did not run it with the driver.

**Symptom.** After a failover, `SQLTables` gets HY000. A loader that continues commits rows 4 to 6 without rows 1 to 3.

**Cause.** The driver answers an error of its catalog query, or of its automatic SAVEPOINT, with ROLLBACK and a new BEGIN. SAVEPOINT still fails at
once with 54000 or 53200 at a session's limits. In the script's sequence, an earlier SAVEPOINT used to fail the block first, so the
fix of that earlier bug exposed it. On PostgreSQL 15 the script also stores only rows 4 to 6, if a revoked privilege fails the catalog query.

**Fix.** None. The server cannot tell that ROLLBACK from an application's retry. A catalog query that succeeded in a lost transaction would
miss that transaction's schema changes, and a savepoint that was kept despite its refusal would exceed the limit.
Applications must [roll back after such an error](../../docs/clients.md#psqlodbc).

**Cost.** None.

**Test.** `DriverQueryFailureTest.catalogQueryLeavesAFailoverToTheNextStatement` and `savepointLeavesItsRefusalToTheNextStatement`, both expected to fail.
