# A DO block could take no advisory lock in a READ ONLY transaction

Status: fixed

**Found by** an independent tester (a model): a lead without a script.

**Symptom.** After a query in a READ ONLY transaction, a DO block that called `pg_advisory_xact_lock` got 25006.

**Cause.** Only queries could leave their calls to [the companion transaction](kl19-read-only-locks.md).

**Fix.** A DO block can too. A session-level lock there still gets 25006, at either isolation level; that is part of the linked bug.

**Cost.** The block runs once more for each different call.

**Test.** `ReadOnlyLockTest.doBlockCanLock`.
