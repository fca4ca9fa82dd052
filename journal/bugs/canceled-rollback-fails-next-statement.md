# The 57014 of a ROLLBACK TO reaches the next statement

Status: open

**Found by** the recorded load of an independent tester (a model), seed 7.

**Symptom.** 32 of 6,583 checks of promise S7 failed. The four printed samples were transactions with a savepoint; the others were not inspected.

**Cause.** [A failed ROLLBACK TO](failed-savepoint-rollback-is-silent-in-django.md) reports success and keeps its error, also a cancel or timeout, for the next statement.

**Fix.** None. Reporting it at once lets Django take the lost transaction for committed, which is worse. A ROLLBACK TO that ignores interrupts was not tried: it can wait for deferred locks without a limit.

**Cost.** None.

**Test.** `FailedSavepointRollbackTest.cancelOfARollbackReachesNoLaterStatement`, expected to fail.
