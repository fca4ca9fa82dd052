# A failover's replay keeps sequence values that followed an inserted key or a locking view

Status: open

**Found by** an independent tester (a model), with `failover_breaks_sequence_lock_order.py`.

**Symptom.** If another transaction takes that lock during the failover, the IDs are out of lock order.

**Cause.** `ReplayRecord.markAllUnsent` looks for locks in the syntax tree, which shows neither. The successor has no
stamps of the earlier term.

**Fix.** None was built. Counting every INSERT as a lock would give 40001 to each transaction that has seen a serial
key. The successor should instead report a key that was locked in its own term, and a reply should say whether a view
locked a row.

**Cost.** None.

**Test.** `SequenceOrderTest.valueFollowsAHolderOfItsInsertedKeyInAFailover`, which is expected to fail.
