# FOR KEY SHARE NOWAIT could fail on the lock of a committed transaction

Status: fixed

**Found by** one failure of `ReadCommittedTest.keyShareAlwaysWaitsForAnExclusiveLockOnAnUpdatedRow` on a busy machine.

**Symptom**: 55P03 on the second row, just after the statement had waited for the same holder on the first.

**Cause**: Locks are released one at a time, and the woken statement could reach the next row first.

**Fix**: `KEY SHARE` also waits for a holder that has begun to release its locks.

**Cost**: None on the commit path.

**Test**: `LockingTest.keyShareIsNotRefusedByAHolderThatIsReleasingItsLocks`.
