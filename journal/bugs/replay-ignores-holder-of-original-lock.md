# A replay that locked other rows ignored the new holder of its original lock

Status: fixed

**Found by** an independent tester (a model), with `replay_ignores_holder_of_original_lock.py`.

**Symptom.** A transaction that had reserved seat 1 committed with seat 2, after another had taken seat 1 during a failover.

**Cause.** The check of exclusion covers the locks that the replay takes. The record did not say which the first run had taken.

**Fix.** From cluster version 5 on, a statement that the coordinator runs or validates records a digest of the stored rows that it locked. A
replay with another digest gets 40001. A serializable statement of local execution has none: it can lock other rows in any replay, with or
without a failover.

**Cost.** A hash for each row lock, and 16 bytes in the reply. A replay also fails if a new row, and no other holder, has changed its choice
of rows.

**Test.** `ReplayExclusionTest.replayThatLocksOtherRowsFails`.
