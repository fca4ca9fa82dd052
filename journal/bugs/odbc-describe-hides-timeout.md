# psqlODBC reports a commit of a transaction that timed out in SQLDescribeCol

Status: fixed

**Found by** an independent tester (a model): `odbc_describe_hides_timeout.py`.

**Symptom.** With a `statement_timeout` of 200 ms and a coordinator that paused for 300 ms, every call succeeded, and 14 of 20 transactions stored nothing.

**Cause.** The driver ignores the 57014 of its own catalog query, and takes COMMIT's tag ROLLBACK for success. PostgreSQL gives that tag too;
the driver was not run against a stalled PostgreSQL.

**Fix.** COMMIT gives 40001 if a catalog query was canceled after a write. [Repeating](odbc-describe-hides-lost-transaction.md) every timeout would change its reply after any client's slow query.

**Cost.** None.

**Test.** `DriverQueryFailureTest.commitFailsAfterTheTimeoutOfACatalogQuery`.
