# A short write timed out because it repeated earlier long queries

Status: fixed

**Found by** an independent tester (a model), with `write_after_long_reads_times_out.py`.

**Symptom.** It got 57014 at every retry.

**Cause.** A regression of [reader-fails-after-hand-over](reader-fails-after-hand-over.md): the replay of all long reads
ran within the timeout of the write.

**Fix.** With a `statement_timeout`, a long read is handed over as before. After a canceled replay, as by a driver's
timeout, the retry is forwarded.

**Cost.** A reader with a timeout can again get 40001 in a failover.

**Test.** `ReadingTransactionTest.writeWithATimeoutRepeatsNoLongRead`.
