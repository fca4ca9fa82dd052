# A replay used a row ID that no durable commit had reserved

Status: fixed

**Found by** an independent tester (a model), with `replay_reuses_undurable_row_id.py`.

**Symptom.** After a failover in a block without BEGIN, a later INSERT overwrote an acknowledged row of a table without
a key, or got 23505 on a serial key.

**Cause.** `RunningStatement.sendFinal` waived the whole reply barrier when a commit followed, since the commit stands
in for it. That holds for rows, but sequence values outlive a lost commit: the replay record kept them, and the
successor, which lacked their reservation, issued them again.

**Fix.** A waived barrier still waits for `getSequenceBarrier`, the newest reservation that the transaction drew from.
Not recording such replies was rejected, because currval and redraws have the same hole. As a second defence,
`RowKeys.claimNewKey` locks and checks each row ID, and skips those that are stored. That also protects a table whose
sequence an earlier release left behind its rows. A coordinator of an earlier release keeps the bug until it is
upgraded.

**Cost.** A statement that draws while a new block is not yet durable (blocks grow to 4,096 values) waits for one more
quorum round, with its locks. An insert into a table without a key does the lookup that one with a key does. Not
measured.

**Test.** `UndurableSequenceValueTest.replayedImplicitBlockReturnsAReservedValue`, `RowIdTest`,
`ImplicitBlockSimulationTest` and `ImplicitBlockFaultsIT`.
