# An automatic SAVEPOINT that is the first to meet a failover fails

Status: fixed

**Found by** an independent tester (a model): `automatic_savepoint_meets_failover.py`. Another showed lost rows with `odbc_failover_commits_partial_transaction.py`.

**Symptom.** After a failover between two statements, pgjdbc's `rollback()` under `autosave=always` threw 40001, although it ended the transaction. psql with `ON_ERROR_ROLLBACK` skipped its COMMIT, and the next transaction got 25P02.
psqlODBC answered any error of its SAVEPOINT with ROLLBACK and a new BEGIN, so a loader that skips rejected rows committed only the later ones.

**Cause.** SAVEPOINT reported its own errors at once. [The related fix](automatic-savepoint-prevents-rollback.md) covered only a failover during a statement.

**Fix.** A SAVEPOINT whose request fails, or that cannot finish an open portal, succeeds in the session alone, and keeps the error for the next statement and COMMIT. The client sees what
it would if the failover had come just after the command. Only a refusal at the limits of the session is still reported at once, since a kept
savepoint would exceed them.

**Cost.** The client learns of the error one statement later.

**Test.** `FailedSavepointRollbackTest.automaticSavepointAfterAnIdleFailoverDoesNotPreventRollback`. Five other tests of that class had expected
the error at SAVEPOINT, and now expect it at the next statement.
