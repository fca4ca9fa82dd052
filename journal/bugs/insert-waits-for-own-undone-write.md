# An insertion of a duplicate never ended after the rollback of a spilled update

Status: fixed

**Found by** a review of [the waits of insertions](skipped-insert-that-waited-fails-replay.md). It was a regression from 04d644ad.

**Symptom.** A READ COMMITTED transaction locked a row, updated it after a savepoint, spilled, and rolled back to the savepoint. Its `INSERT` of that row's unique key then used a core until it was canceled.

**Cause.** The undone write stays on disk. `awaitWriter` took it for another transaction's, and its caller repeats the call until there is no writer.

**Fix.** A spilled write counts only if another transaction's lock blocks the wait.

**Cost.** None.

**Test.** `LockWaitVariantsTest.insertDoesNotWaitForItsOwnUndoneSpilledWrite`.
