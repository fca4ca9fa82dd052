# Django's atomic() returned normally after a transaction was lost at ROLLBACK TO SAVEPOINT

Status: fixed

**Found by** an independent tester (a model): `django_atomic_silently_rolls_back.py`.

**Symptom.** An outer `atomic()` block that had caught an exception of an inner one returned normally, and nothing was committed. A
concurrent update of a row that it had read was enough, as was a failover.

**Cause.** The only 40001 was the reply to ROLLBACK TO SAVEPOINT. Django discards an error of that command and of the RELEASE after it, and
ends the outer block with ROLLBACK. The [earlier fix](failed-savepoint-rollback-loses-commit.md) repeats the error only at COMMIT.

**Fix.** ROLLBACK TO an existing savepoint reports success, as in PostgreSQL, unless the session ends. If it did not take effect, for any reason,
`TransactionBlock` keeps the error for the next statement and for COMMIT. Only rollbacks, RELEASE and DEALLOCATE, which psycopg sends with
its rollback, pass meanwhile. A later ROLLBACK TO that takes effect clears the error, since it undoes at least as much.

**Cost.** The client learns of the error one statement later.

**Test.** `FailedSavepointRollbackTest`. It, `FailoverTest` and `MemoryPressureTest` had expected the error at ROLLBACK TO, and now expect it
at the next statement.
