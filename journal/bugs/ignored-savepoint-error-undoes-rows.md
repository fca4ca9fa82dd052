# With pgjdbc's autosave, an ignored error of setSavepoint undid earlier rows

Status: fixed

**Found by** an independent tester (a model): `failed_named_savepoint_undoes_autosaved_rows.py`.

**Symptom.** Under `autosave=always` and `cleanupSavepoints=true`, an application ignored a failed `setSavepoint()`. Its `commit()` succeeded without a row that it had inserted.

**Cause.** pgjdbc answers the next statement's 25P02 with a rollback to an old automatic savepoint. [The earlier fix](autosave-undoes-previous-statement.md) covered only savepoints of the failed one's name.

**Fix.** A statement that gets 25P02 while such an error is kept gives it to every savepoint, so COMMIT fails.

**Cost.** A client that ignores the error cannot recover through an outer savepoint. One that rolls back at once still can.

**Test.** `FailedSavepointRollbackTest.rollbackKeepsTheErrorOfASavepointThatTheClientIgnored`.
