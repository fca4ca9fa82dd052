# A function could not lock a table in a READ ONLY or stale transaction

Status: fixed

**Found by** an independent tester (a model), as a regression from [a fix of lost updates](stale-reader-commits-function-write.md).

**Symptom.** 25006 or 40001 for LOCK TABLE in a function.

**Cause.** Its query runs on the replica, which forwarded only calls of built-in functions.

**Fix.** A routine's LOCK is forwarded in the same way.

**Cost.** A round trip for each LOCK.

**Test.** `RoutineStatementTest.functionCanLockBesideATransactionId` and `queryAfterALockHasTheSnapshotOfItsLevel`.
