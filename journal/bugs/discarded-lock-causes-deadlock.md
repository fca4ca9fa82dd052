# A READ COMMITTED statement kept the lock of a key that it had skipped

Status: fixed

**Found by** an independent tester (a model), with `discarded_lock_causes_deadlock.py`.

**Symptom.** A statement skipped a deleted row or a duplicate, and waited for its next row, whose writer then got 40P01 on the first key. `ON CONFLICT DO NOTHING` also kept the lock of a primary key when another key conflicted.

**Cause.** A lock that was not needed was released at the statement's end, and each arbiter was locked before the next was tested.

**Fix.** `LockOwner` releases those locks before each READ COMMITTED wait. A row that is known to be deleted is not locked at all. With several arbiters, `DO NOTHING` first tests them all without keeping a lock;
a key that appears between that test and the locks can still leave an earlier one locked.

**Cost.** One more read for each arbiter of such an insertion.

**Test.** `SkippedKeyLockTest.skippedKeyIsUnlockedBeforeTheNextWait` and `KnownDifferencesTest.skippedInsertKeepsNoLock`.
