# A replay that locked other rows ignored the new holder of its original lock

Status: fixed

**Found by** an independent tester (a model), with `replay_ignores_holder_of_original_lock.py`.

**Symptom.** A transaction that had reserved seat 1 committed with seat 2, after another had taken seat 1 during a failover.

**Cause.** The check of exclusion covers the locks that the replay takes. The record did not say which the first run had taken.

**Fix.** From cluster version 5 on, a statement that the coordinator runs or validates records a digest of the stored rows that it locked. A
replay with another digest gets 40001. [A later fix](replay-digest-omits-locks.md) added the other kinds of lock, and local execution.

A READ COMMITTED statement that has rechecked a changed row records the hashes of its rows instead. Those that it rechecked and did not write are optional, and
the replay must lock all others and no further one. The first version gave it a digest, and an independent tester (a model) found that any such
statement then got a needless 40001 in a failover (`lock_wait_prevents_replay.py`): its digest has rows that the recheck rejected, and the replay does not lock those.
The second gave it nothing, which left the bug open for it. Beyond 2,048 locks it has the digest, which can only refuse too much.

**Cost.** A hash for each row lock, and 16 bytes in the reply, or 16 for each row after a recheck. A replay also fails if a new row, and no other holder, has changed its choice
of rows.

**Test.** `ReplayExclusionTest.replayThatLocksOtherRowsFails`, `replayThatLocksOtherRowsFailsAfterALockWait` and `replayThatOmitsARowWrittenAfterALockWaitFails`.
