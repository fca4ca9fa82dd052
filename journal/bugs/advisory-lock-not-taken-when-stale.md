# pg_advisory_xact_lock returned without its lock

Status: fixed

**Found by** an independent tester (a model), with `advisory_lock_not_taken_when_stale.py`.

**Symptom.** Two sessions were in one critical section, with no fault.

**Cause.** After a failed hand-over, a transaction that has only read continues on its local snapshot. There
`BufferingTransaction.recordLock` added the lock to an access log that was never sent.

**Fix.** `recordLock` refuses every lock in that state, so the statement gets 40001, and its retry is forwarded.

**Cost.** None.

**Test.** `AdvisoryLockRoutingTest.transactionWithAStaleSnapshotCannotLock`.
