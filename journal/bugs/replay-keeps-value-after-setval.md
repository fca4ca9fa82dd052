# A replay stores a value that setval has rewound under a table lock

Status: open

**Found by** an independent tester (a model), with `replay_keeps_value_after_setval.py`.

**Symptom.** After `LOCK TABLE` and `setval` to `max(id)`, a deferred or failed-over INSERT commits its ID, and the next
INSERT gets the same one.

**Cause.** The repair does not wait for a table lock that is deferred or lost, and the replay does not check for a
`setval` since its draw.

**Fix.** Not attempted. To cover a failover, the sequence's stored state would need the position of its last `setval`.

**Cost.** None.

**Test.** `SequenceOrderTest.valueThatSetvalRewoundUnderATableLockIsNotStoredTwice`, which is expected to fail.
