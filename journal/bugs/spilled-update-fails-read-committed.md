# A READ COMMITTED fetch or COPY got 40001 for a row that a spilled commit had updated

Status: fixed

**Found by** an independent tester (a model), with `spilled_update_fails_read_committed.py`. It was a regression from 3a9f502c.

**Symptom.** A statement that cannot run again got 40001 after a spilled commit had changed other columns of a row that it locks.

**Cause.** Every changed row in the key range of such a commit was taken for a possible move.

**Fix.** [`MoveLog`](history-limit-misses-moved-row.md) knows which keys have moved.

**Cost.** See that entry.

**Test.** `LockWaitVariantsTest.statementThatCannotRunAgainContinuesAfterASpilledUpdate`.
