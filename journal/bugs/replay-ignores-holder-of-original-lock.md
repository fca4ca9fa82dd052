# A replay that locked other rows ignored the new holder of its original lock

Status: open

**Found by** an independent tester (a model), with `replay_ignores_holder_of_original_lock.py`.

**Symptom.** A transaction that had reserved seat 1 committed with seat 2, after another had taken seat 1 during a failover.

**Cause.** The check of exclusion covers the locks that the replay takes. The record did not say which the first run had taken.

**Fix.** From cluster version 5 on, a statement that the coordinator runs or validates records a digest of the stored rows that it locked. A
replay with another digest gets 40001. A serializable statement of local execution has none: it can lock other rows in any replay, with or
without a failover.

A READ COMMITTED statement that has rechecked a changed row has none either, which leaves the bug open for it
(`replayThatLocksOtherRowsFailsAfterALockWait`, expected to fail). The first version gave it one, and an independent tester (a model) found that any such
statement then got a needless 40001 in a failover (`lock_wait_prevents_replay.py`): its digest has rows that the recheck rejected, and the replay does not lock those.

**Cost.** A hash for each row lock, and 16 bytes in the reply. A replay also fails if a new row, and no other holder, has changed its choice
of rows.

**Test.** `ReplayExclusionTest.replayThatLocksOtherRowsFails`.
