# Closing a portal that had written got 57014 under log backpressure

Status: fixed

**Found by** a developer (a model), who reproduced a lead on SQL servers in one process.

**Symptom.** In a transaction of over 64 KiB, a portal that called `nextval` and `quorate_set_idempotency_key` was paused at its row limit. If the log had a backlog,
`COMMIT` got 57014, with no cancel or timeout.

**Cause.** A portal is stopped by an interrupt. Its query ended normally, but the interrupt stayed set, and failed the wait to log the query's writes.

**Fix.** `RunningStatement` clears a stop once the attempt has returned, and ignores one that comes later. A stop that follows a cancel still fails the wait.

**Cost.** None.

**Test.** `RowLimitEffectsTest.pausedPortalThatHasWrittenClosesUnderLogBackpressure`.
