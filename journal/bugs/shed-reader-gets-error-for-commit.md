# An autocommit write that had committed got 53200

Status: fixed

**Found by** an independent tester (a model). 8459effd has it too.

**Symptom.** 30 clients each sent an `INSERT ... RETURNING` with a result of 7 MB, and read it seconds later. 11 got 53200, which tells them to retry, although their rows were committed.

**Cause.** After the commit, the session waited for its output to drain before it wrote `ReadyForQuery`. The memory budget shed the connection in that wait, so the FATAL followed `CommandComplete` directly,
and drivers report a cycle's last error as its result.

**Fix.** A termination between two steps first writes `ReadyForQuery` if nothing else of the cycle is left. That holds for every FATAL, and for an explicit `COMMIT`. The error then meets the client's next request.
Skipping the wait was written first, and dropped: a stalled session writes no notifications, so its own would have followed `ReadyForQuery` after any large result.

**Cost.** None.

**Test.** `MemoryPressureTest.errorOfAShedReaderFollowsTheEndOfACommittedCycle`, in both protocols. Its two committed cases fail without the fix.
