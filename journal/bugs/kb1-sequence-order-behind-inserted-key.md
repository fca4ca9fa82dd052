# Sequence values ignored the order of the lock of an inserted key

Status: fixed

**Found by** the routing simulator, and listed by an independent reviewer (a model) as KB1. KT4 is the check that was
narrowed to hide it.

**Symptom.** A transaction inserted a key and drew a value. Another inserted the same key, drew a larger value and
committed first. With an upsert both committed, and so they did with a plain INSERT if the key was deleted in between.

**Cause.** Only the deferred lock of a stored row made later values provisional.

**Fix.** An upsert, MERGE or UPDATE now does so even if it met no stored row. After a plain INSERT the client may have
seen the values, so the replay gets 40001 if [`LockStamps`](sequence-drawn-before-row-lock.md) shows a later holder of
that very key. Making values provisional after every INSERT was rejected: a single client would get gaps and extra round
trips. [A later fix](failover-breaks-sequence-lock-order.md) covers a failover, a schema change or a hash collision in the same
second, and an INSERT that scans. The simulator checks all rows again. Its parallel plans stay off, because their helpers
are real threads that virtual time cannot schedule.

**Cost.** A read after an upsert that inserted takes the locks, as it does after one that updated. Not measured.

**Test.** `SequenceOrderTest.valueFollowsAnUpsertThatInsertedTheRowFirst` and
`insertLosesToATransactionThatInsertedAndDeletedItsKey`, and `SequenceChecker.checkLockOrder`.
