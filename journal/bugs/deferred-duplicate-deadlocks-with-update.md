# A deferred unique or exclusion check deadlocked with an update of the conflicting row

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A transaction changed the primary key of a row, and another inserted a conflicting one. The first got 40P01 at `COMMIT`.

**Cause.** The inserter held the lock of the value, or of the equality keys, while it waited for the row's writer, whose own check needed that lock.

**Fix.** The check first runs without those locks, which waits for such writers and reports a definite conflict. It then runs under the locks, as before. Skipping the check of an unchanged value was rejected: the inserter does not see the row's new entry, and relies on that check.

**Cost.** A deferrable constraint scans its index twice for each row. Not timed.

**Test.** `ExclusionConcurrencyTest.updateCommitsWhileAnOverlappingInsertionWaitsForIt`, `ConcurrentConstraintTest.changeOfThePrimaryKeyCommitsWhileADeferredDuplicateWaitsForIt`.
