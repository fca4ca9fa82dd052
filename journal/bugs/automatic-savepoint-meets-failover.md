# An automatic SAVEPOINT that is the first to meet a failover fails

Status: open

**Found by** an independent tester (a model): `automatic_savepoint_meets_failover.py`.

**Symptom.** After a failover between two statements, pgjdbc's `rollback()` under `autosave=always` throws 40001, although it ends the transaction. psql with `ON_ERROR_ROLLBACK` skips its COMMIT, and the next transaction gets 25P02.

**Cause.** SAVEPOINT reports its own errors at once.

**Fix.** None was tried. [The related fix](automatic-savepoint-prevents-rollback.md) covers a failover during a statement.

**Cost.** None.

**Test.** `FailedSavepointRollbackTest.automaticSavepointAfterAnIdleFailoverDoesNotPreventRollback`, expected to fail.
