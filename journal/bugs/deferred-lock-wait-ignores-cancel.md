# A statement behind a deferred lock wait had no timeout, cancel or keep-alive

Status: fixed

**Found by** an independent tester (a model): `deferred_lock_wait_ignores_cancel.py`.

**Symptom.** A COMMIT that followed a second of idleness got no byte until the lock was free, or got 25P03.

**Cause.** The session counted as busy while it took its locks, so a message that arrived started no step.

**Fix.** The session stays idle during that wait. Once a whole message has arrived, the wait is its first step. A deadline now
runs from a statement's first wait, Parse included, to its reply, as in PostgreSQL. An interrupt of the wait aborts the
transaction, and a ROLLBACK behind it still succeeds.

**Cost.** Not measured.

**Test.** `InterruptSpanTest.statementBehindDeferredLocksIsInterrupted`, `rollbackBehindDeferredLocksSurvivesACancel` and
`commitBehindDeferredLocksIsNotIdle`.
