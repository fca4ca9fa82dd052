# A reader got 40001 at its second advisory lock

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `pg_advisory_xact_lock` failed in a transaction on the coordinator once rows that it had read had changed.

**Cause.** The lock advances the snapshot, to show the previous holder's writes, and that failed the validation of the earlier reads.

**Fix.** A transaction without writes then keeps its snapshot, as in PostgreSQL and on a replica. If it writes later, it gets 40001 by its commit.

**Cost.** Such a writer learns of its conflict later.

**Test.** `ReadingTransactionTest.secondAdvisoryLockKeepsAStaleSnapshot`.
