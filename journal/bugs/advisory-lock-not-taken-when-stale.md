# pg_advisory_xact_lock returned without its lock

Status: fixed

**Found by** an independent tester (a model), with `advisory_lock_not_taken_when_stale.py`.

**Symptom.** Two sessions were in one critical section, with no fault.

**Cause.** After a failed hand-over, a transaction that has only read continues on its local snapshot. There
`BufferingTransaction.recordLock` added the lock to an access log that was never sent.

**Fix.** `recordLock` refuses every lock in that state, so the statement gets 40001, and its retry is forwarded. A query
without tables [takes its lock on the coordinator](stale-reader-cannot-take-id-or-lock.md) instead.

**Cost.** None.

**Test.** `AdvisoryLockRoutingTest.transactionWithAStaleSnapshotLocksOnTheCoordinator` and
`ReadingTransactionTest.writeFailsOnAStaleSnapshot`.
