# A failed wait for a deferred lock aborts the whole transaction, despite a savepoint

Status: open

**Found by** a developer (a model), as the remainder of [the same failure under `lock_timeout`](lock-timeout-in-savepoint-aborts-transaction.md).

**Symptom.** A statement within a savepoint gets 57014 from `statement_timeout` while it waits for an earlier write's deferred lock. After
ROLLBACK TO, the next query or COMMIT gets 40001, whose message names a change of coordinator. Nothing commits, and a retry is safe.

**Cause.** `Replayer` rolls back the whole transaction after an error of any answered step. By the code, a cancel or deadlock does the same.

**Fix.** None was tried. The coordinator would have to report how many steps it kept, which changes the peer protocol. Deferring no lock
after a savepoint would cost a request for each write, and the replay of transactions that see sequence values after such a lock.
`quorate.local_execution = off` avoids the failure.

**Test.** `FailedSavepointRollbackTest.statementTimeoutInASavepointKeepsTheEarlierWrites`, expected to fail.
