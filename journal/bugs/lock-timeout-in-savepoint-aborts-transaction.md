# A lock timeout within a savepoint aborted the whole transaction

Status: fixed

**Found by** an independent tester (a model): `lock_timeout_in_savepoint_aborts_transaction.py`.

**Symptom.** Under `lock_timeout`, an update of a locked row within a savepoint succeeded, and the next query got 55P03. After ROLLBACK TO,
COMMIT got 40001, with no fault.

**Cause.** The update's lock was deferred. `Replayer` rolls back the whole transaction after an error of any answered step.

**Fix.** Under `lock_timeout`, a local write that follows a savepoint takes its locks before its reply, so the error is its own.
[Other failures of such a wait](deferred-lock-failure-loses-savepoint.md) remain.

**Cost.** One request to the coordinator for each such write, even after RELEASE.

**Test.** `LocalExecutionTest.lockTimeoutInASavepointKeepsTheEarlierWrites`.
