# A deferred foreign key locks its parent row at the statement

Status: open

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** While another transaction holds a row `FOR UPDATE`, an `INSERT` of a child with a deferred foreign key waits, and can get 55P03
or 40P01. PostgreSQL 15 waits only at `COMMIT`. The constraint always holds.

**Cause.** `ForeignKeyEnforcer.checkReferencingRow` locks the parent at once, and defers the check only if the parent is missing.

**Fix.** Not attempted. Deferring every check would charge each child row to the transaction's size limit, so loads that fit now would fail.
An access log also has no deferred checks, so the change would reach every local write of Django, which defers all of its foreign keys.

**Test.** `KnownDifferencesTest.deferredForeignKeyLocksItsParentAtCommit` is expected to fail. Its result was checked on PostgreSQL 15.
