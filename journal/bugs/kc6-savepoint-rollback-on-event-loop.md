# ROLLBACK TO SAVEPOINT undid any number of writes on an event loop

Status: fixed

**Found by** an independent tester (a model): KC6.

**Symptom.** The loop's other sessions waited for it.

**Cause.** Only the end of a transaction had been moved to the background.

**Fix.** Beyond 8,192 writes or locks, it runs on the cleanup executor, and the reply waits for it.

**Cost.** Not measured.

**Test.** `LargeSavepointRollbackTest`.
