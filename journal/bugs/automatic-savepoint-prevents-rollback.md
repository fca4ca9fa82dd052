# With automatic savepoints, a lost transaction could not be ended

Status: fixed

**Found by** an independent tester (a model): `autosave_rollback_throws.py`. It was a regression of
[the fix for Django](failed-savepoint-rollback-is-silent-in-django.md), and in no release.

**Symptom.** After a failover's 40001, pgjdbc's `rollback()` threw under `autosave=always`. With `ON_ERROR_ROLLBACK`, psql never sent COMMIT,
and its next transaction got 25P02.

**Cause.** After their ROLLBACK TO had reported success, both clients sent SAVEPOINT before COMMIT or ROLLBACK, and it got the kept error.

**Fix.** While an error is kept, SAVEPOINT succeeds in the session alone. A rollback to such a savepoint keeps the error. A SAVEPOINT that is
the first statement to meet the loss still reports it.

**Cost.** None.

**Test.** `FailedSavepointRollbackTest.automaticSavepointDoesNotPreventTheEndOfTheBlock` and `onlyASavepointFromBeforeTheErrorClearsIt`.
