# A deferred foreign key locked its parent row at the write

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom**: The write of a child waited for a lock on its parent, and blocked the parent's deletion. PostgreSQL does both only at `COMMIT`.

**Cause**: The write looked up and locked the parent, and left a check for the commit only if it was missing.

**Fix**: In a transaction block, every write of a deferred key leaves a check and takes no row lock. It still takes the
parent's table lock, so that the key's types cannot change under the check. `SET CONSTRAINTS` now removes the foreign-key
checks that it has run; otherwise one after each write would take quadratic time. The commit's checks used the
`lock_timeout` of the last statement, and now use the current one.

**Rejected**: Locking the parent if that needs no wait. It would still block a deletion.

**Cost**: Each check counts toward the transaction's size limit, so loads that used to fit would fail. Past 5% of the limit,
a transaction therefore locks existing parents at once, as before. Django defers all of its foreign keys.
A statement that leaves one has no complete `AccessLog`,
so the coordinator executes it again, and its commit runs one more statement. That was not measured on a cluster.

**Test**: `DeferredForeignKeyTest`.
