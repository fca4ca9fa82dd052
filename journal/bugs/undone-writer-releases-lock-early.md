# A lock's next holder was answered before a commit without writes was durable

Status: fixed

**Found by** the routing simulator.

**Symptom.** In seed 742001865 of the routing simulator, `FOR UPDATE` was answered before the commit record of the previous holder was durable. That holder had undone its only write, so no row was affected.

**Cause.** A transaction that has logged an event commits with a record, but its locks were stamped only if a write remained.

The first guess was that a new snapshot had dropped the dependency on the previous holder; a trace showed that none had been recorded.

**Fix.** Every commit with a record stamps its locks.

**Cost.** None.

**Test.** `DurabilityTest.lockHolderWaitsForACommitWhoseLoggedWritesWereUndone`.
