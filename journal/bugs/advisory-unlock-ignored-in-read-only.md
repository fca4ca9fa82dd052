# pg_advisory_unlock released nothing in a READ ONLY transaction

Status: fixed

**Found by** an independent tester (a model), with `advisory_unlock_ignored_in_read_only.py`.

**Symptom.** The call returned, and the lock stayed until the session ended.

**Cause.** A READ ONLY transaction ran on the session's node, and the locks are in the coordinator's copy of the
session.

**Fix.** `RoutedTransaction.start` forwards every transaction of a session that holds a session-level lock, reads
included.

**Cost.** Such a session's queries take a round trip to the coordinator, and use its CPU. Not measured.

**Test.** `AdvisoryLockRoutingTest.readOnlyTransactionReleasesALock`.
