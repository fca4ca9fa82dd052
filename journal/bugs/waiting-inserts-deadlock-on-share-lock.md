# READ COMMITTED inserts that waited for the same writer deadlocked

Status: fixed

**Found by** an independent tester (a model), with `waiting_inserts_deadlock_on_share_lock.py`. It was a regression from 04d644ad.

**Symptom.** Four sessions waited in `INSERT ... ON CONFLICT DO NOTHING`, or in an `INSERT` with a handler, and then inserted or updated that key. Three got 40P01.

**Cause.** Such a wait takes `SHARE` and marks it as discarded. All waiters were granted it together, and their upgrades waited for each other.
A discarded lock that preceded a savepoint was not released at a wait either.

**Fix.** A blocked upgrade first releases the discarded locks, and so queues as a new request. One that precedes a savepoint is released too, and keeps its index in the list.
Releasing `SHARE` directly after the wait was rejected: a rerun is granted the lock without reaching that code, and the next writer could overtake the waiter indefinitely.

**Cost.** None without a blocked upgrade.

**Test.** `SkippedKeyLockTest.insertsThatWaitedForOneWriterDoNotDeadlock`.
