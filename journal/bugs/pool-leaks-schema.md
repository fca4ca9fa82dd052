# A pool without autocommit lent the previous borrower's schema

Status: fixed

**Found by** an independent tester (a model): `pool_leaks_schema.py`.

**Symptom.** After a node's failure, the next borrower's INSERT committed in another tenant's schema. A plain `rollback()` did the
same.

**Cause.** HikariCP resets the schema by `setSchema` and does not commit, so the end of the next borrower's transaction could undo
the reset.

**Fix.** Between transactions, a `setSchema` that replaces a committed one runs without BEGIN, and so does `getSchema`, which
would otherwise leave a transaction open for the reset. Closing the connection after a failure was rejected: it leaves the leak
after a rollback. Making every `setSchema` immediate was rejected too: a pool with no configured schema relies on the rollback.

**Cost.** A rollback no longer undoes such a call, which differs from pgjdbc.

**Test.** `JdbcWrapperIT.poolWithoutAutocommitNeverRestoresThePreviousSchema`.
