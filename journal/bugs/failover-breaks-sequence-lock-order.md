# A failover's replay keeps sequence values that followed an inserted key or a locking view

Status: open

**Found by** an independent tester (a model), with `failover_breaks_sequence_lock_order.py`.

**Symptom.** If another transaction took that lock during the failover, the IDs were out of lock order.

**Cause.** `ReplayRecord.markAllUnsent` looked for locks in the syntax tree, which shows neither.

**Fix.** A statement's recording now marks a lock in a view, so later values are drawn again. It also has the last
`LockStamps` entry of the absent keys that it locked, and a replay that finds another entry gets 40001. The script
passes. Counting every INSERT as a lock was rejected, and so was counting one of a reused key: both give 40001 to
uncontended transactions that have seen a serial key. Still open: a holder of the inserted key is missed if it committed
and deleted the key before the failover, since stamps end with their term, or if a hash collision has replaced its
stamp.

**Cost.** One stamp lookup for each lock of an absent key. Not measured.

**Test.** `SequenceOrderTest.valueFollowsAHolderOfItsInsertedKeyInAFailover`, `valueFollowsTheLockOfAViewInAFailover`
and `lostChannelFailsAnInsertOnlyIfItsKeyHadALaterHolder`. `valueFollowsAHolderOfItsInsertedKeyBeforeAFailover` is
expected to fail.
