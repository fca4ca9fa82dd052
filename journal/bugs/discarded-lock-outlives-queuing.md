# A waiter was queued before it released a lock that it did not need

Status: fixed

**Found by** a run of the unit tests.

**Symptom.** `LockWaitVariantsTest` failed once on a busy host: a `DELETE` got 40P01 beside an update that waited for its row.

**Cause.** The waiter [released its discarded locks](discarded-lock-causes-deadlock.md) only after its request was queued. A deadlock check in between found a cycle.

**Fix.** The release precedes the queuing.

**Cost.** None without contention.

**Test.** `SkippedKeyLockTest.duplicateIsUnlockedBeforeItsWaiterIsQueued`, which repeats the race 300 times, and failed without the fix.
