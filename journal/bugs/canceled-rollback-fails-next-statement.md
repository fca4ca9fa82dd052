# The 57014 of a ROLLBACK TO reaches the next statement

Status: fixed

**Found by** the recorded load of an independent tester (a model), seed 7.

**Symptom.** 32 of 6,583 checks of promise S7 failed. The four printed samples were transactions with a savepoint; the others were not inspected.

**Cause.** A cancel or timeout failed the command, even when it had nothing to wait for. [A failed ROLLBACK TO](failed-savepoint-rollback-is-silent-in-django.md) reports success and keeps its error for the next statement.

**Fix.** `RoutedTransaction` delays a cancel or timeout of ROLLBACK TO or SAVEPOINT by 250 ms, so the command normally takes effect. The cancel still fails
the rest of its pipeline. A 57014 that is kept anyway, also that of a SAVEPOINT, reaches a later statement as 40001, with the original message as its detail.
Ignoring interrupts was rejected, since the command takes the deferred locks and can wait without a limit. So was dropping the undone
statements from the replay: the client has seen their results, which must be validated.
A shorter run of the load then failed none of its 163 checks.

**Cost.** A savepoint command that waits ends 250 ms later, and its client sees 40001 instead of 57014. A cancel that meets one sent by itself normally has no effect.

**Test.** `FailedSavepointRollbackTest.cancelOfARollbackReachesNoLaterStatement`, `postponedCancelEndsWithItsRollback` and
`commitFailsAfterTheTimeoutOfADeferredLock`. `onlyASavepointFromBeforeTheErrorClearsIt` now fails its ROLLBACK TO by a timeout in an outage.
