# A failed wait for a deferred lock aborts the whole transaction, despite a savepoint

Status: open

**Found by** a developer (a model), as the remainder of [the same failure under `lock_timeout`](lock-timeout-in-savepoint-aborts-transaction.md).

**Symptom.** A statement within a savepoint gets 57014 while it waits for an earlier write's deferred lock. After
ROLLBACK TO, the next query or COMMIT gets 40001, whose message names a change of coordinator. Nothing commits, and a retry is safe.

**Cause.** `Replayer` rolls back the whole transaction after an error of any answered step. By the code, a deadlock does the same.

**Fix.** Partial. Under `statement_timeout`, as under `lock_timeout`, a write that follows a savepoint takes its locks before its reply.
A cancel and a deadlock remain, as does a timeout on the lock of a write that preceded the savepoint or the setting.

No fix of those was tried. The coordinator would have to report how many steps it kept, which changes the peer protocol, and the results
of the dropped steps would go unvalidated. Deferring no lock after any savepoint would cost every such transaction a request for each write,
and a cancel could still interrupt the replay of the writes before the savepoint. `quorate.local_execution = off` avoids the failure.

**Cost.** Under `statement_timeout`, one request to the coordinator for each write after a savepoint, even a released one. Not measured.

**Test.** `FailedSavepointRollbackTest.statementTimeoutInASavepointKeepsTheEarlierWrites`, and `cancelInASavepointKeepsTheEarlierWrites`, which is expected to fail.
