# A driver reported a commit of a transaction that was lost at SAVEPOINT

Status: fixed

**Found by** an independent tester (a model): `failed_savepoint_commit_reports_success.py`.

**Symptom.** A Django import loop that skips rows whose inner `atomic()` fails returned normally with 50 accepted rows, and none was
committed. It took a failover, or a conflict when a SAVEPOINT moved the transaction to the coordinator.

**Cause.** SAVEPOINT got the 40001, so the driver sent no ROLLBACK TO, which [the earlier fix](failed-savepoint-rollback-is-silent-in-django.md)
relies on. COMMIT of the failed block got the tag ROLLBACK, which drivers return as success.

**Fix.** `TransactionBlock` keeps any error of SAVEPOINT too, and COMMIT repeats it, unless a rollback to an earlier savepoint has taken effect.

**Cost.** None.

**Test.** `FailedSavepointRollbackTest.commitRepeatsTheErrorOfSavepoint`.
