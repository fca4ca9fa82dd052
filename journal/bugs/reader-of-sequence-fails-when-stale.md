# A transaction that only read got 40001 for a sequence's last_value

Status: fixed

**Found by** an independent tester (a model), with `reader_of_sequence_fails_when_stale.py`.

**Symptom.** The query failed with no fault, once a row that the transaction had read had changed.

**Cause.** Only the coordinator knows a sequence's position, and the transaction could no longer move there.

**Fix.** The statement stays on its snapshot, and fetches each position with a draw of zero values. Returning the
replica's value, as READ ONLY does, was rejected: it is the end of a block, so an error would have become a wrong
answer. A coordinator of an earlier release answers with no values, which gives 40001 as before.

**Cost.** The statement runs twice, with one request for each sequence. Not measured.

**Test.** `ReadingTransactionTest.staleSnapshotReadsTheExactPositionOfASequence`.
