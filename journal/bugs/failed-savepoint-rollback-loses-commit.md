# A driver reported a commit of a transaction that was lost at ROLLBACK TO SAVEPOINT

Status: fixed

**Found by** an independent tester (a model): `failed_savepoint_rollback_loses_commit.py`.

**Symptom.** With psycopg's nested `transaction()`, the outer block returned normally and nothing was committed, after a failover
or a conflict on a deferred write.

**Cause.** The only 40001 was the reply to ROLLBACK TO SAVEPOINT, which drivers log and ignore, since it cannot fail in
PostgreSQL. COMMIT of the failed block then got the tag ROLLBACK, which they return as success.

**Fix.** `TransactionBlock` keeps the error of a ROLLBACK TO of an existing savepoint. COMMIT repeats it and ends the block. An
unknown savepoint still behaves as in PostgreSQL. [Django needed more](failed-savepoint-rollback-is-silent-in-django.md).

**Cost.** None.

**Test.** `FailedSavepointRollbackTest`.
