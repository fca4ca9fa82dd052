# A reader that runs on the coordinator can get 40001 in a failover

Status: open

**Found by** an independent tester (a model), as the remainder of [the same failure after a long query](reader-fails-after-hand-over.md).

**Symptom.** A transaction without `READ ONLY` that only reads gets 40001 after a result of over 256 KB, a catalog query or a volatile function.
It needs no failover: a follower that is silent for 0.7 s loses its channel. With followers starved of CPU, the COMMIT of a `WITH HOLD`
cursor of 4 MB got 40001 in 20 of 80 such transactions, and in none of 97 that were `READ ONLY` or autocommit. A pause of 1.5 s had the
same effect, but none on a cursor of 10 rows. Every cursor that was committed had the right rows.

**Cause.** Such a statement moves the transaction to the coordinator's snapshot, and no replay can validate it.

**Fix.** None. Streaming the result from the session's node would fail every transaction that then writes, which is more common than a failover.
`BEGIN READ ONLY` avoids it.

**Cost.** None.

**Test.** `ReadingTransactionTest.streamedReadKeepsItsSnapshotThroughAFailover` is expected to fail.
