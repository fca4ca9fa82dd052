# A statement that had released an advisory lock ran again without it

Status: fixed

**Found by** an independent tester (a model), with `unlock_reruns_without_advisory_lock.py`.

**Symptom.** After a failover, `UPDATE ... RETURNING pg_advisory_unlock(1)` committed while another session held the
lock.

**Cause.** The first run had released the lock, so the session seemed to have lost none, and autocommit retried the
statement.

**Fix.** Releasing the last hold of a lock from before the transaction is an irreversible effect, like `setval`.
`pg_advisory_unlock_all`, which did not even forbid a rerun on the coordinator, follows the same rule.

**Cost.** Such a statement gets 40001 after a conflict or a failover.

**Test.** `AdvisoryLockRoutingTest.statementThatReleasedALockDoesNotRunAgain`.
