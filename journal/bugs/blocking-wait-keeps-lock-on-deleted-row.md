# A statement on a worker kept its lock on a deleted row

Status: fixed

**Found by** `DifferentialIT.readCommittedSchedulesMatchPostgres`, in a run of 40 seeds from 910001.

**Symptom.** After a `DO` block or a long statement had waited for a row that was deleted, an insert of that key waited for its
transaction.

**Cause.** A blocking wait requests the lock again once it is granted. Discarding that request restored the modes of the grant.

**Fix.** `LockOwner.waitForGrant` discards the first request, as a rerun on an event loop does.

**Cost.** None.

**Test.** `ReadCommittedTest.statementKeepsNoLockOnARowThatWasDeleted`.
