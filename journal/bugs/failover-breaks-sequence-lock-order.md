# A failover's replay keeps sequence values that followed an inserted key or a locking view

Status: fixed

**Found by** an independent tester (a model), with `failover_breaks_sequence_lock_order.py`.

**Symptom.** If another transaction took that lock during the failover, the IDs were out of lock order.

**Cause.** `ReplayRecord.markAllUnsent` looked for locks in the syntax tree, which shows neither.

**Fix.** A statement's recording now marks a lock in a view, so later values are drawn again. It also has the last
`LockStamps` entry of the absent keys that it locked, and a replay that finds another entry gets 40001. The script
passes. Counting every INSERT as a lock was rejected, and so was counting one of a reused key: both give 40001 to
uncontended transactions that have seen a serial key.

That missed a holder which committed before the failover, since stamps end with their term. But a key that is absent
again was deleted, and every replica applies that deletion. `DeletionStamps` keeps an upper bound on its LSN, and a
recording has the LSN at which its absent keys were locked. The same comparison covers two failovers in a row, a stamp
that a hash collision has replaced, and a local INSERT that is executed again because it scanned or the schema changed.
Only a collision in the moment before the deletion is applied can still hide a holder. Earlier releases ignore the new
marker in a recording.

**Cost.** One stamp lookup for each lock of an absent key, 4 MiB on each node, and three writes for each applied
deletion. A transaction that drew a value after an insertion can get a needless 40001 if it spans a very large deletion,
or the restart of the successor. Not measured.

**Test.** `SequenceOrderTest.valueFollowsAHolderOfItsInsertedKeyInAFailover`, `valueFollowsTheLockOfAViewInAFailover`
and `lostChannelFailsAnInsertOnlyIfItsKeyHadALaterHolder`. For deletions: `valueFollowsAHolderOfItsInsertedKeyBeforeAFailover`,
`secondFailoverFailsAnInsertOnlyIfItsKeyHadALaterHolder`, `reexecutedInsertFailsOnlyIfItsKeyHadALaterHolder` and
`LockStampsTest`.
