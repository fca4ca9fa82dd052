# A cancel had no effect on FETCH from a WITH HOLD cursor

Status: fixed

**Found by** an independent tester (a model): KL13.

**Symptom.** The FETCH sent all of its rows.

**Cause.** Buffered rows need no request, and only requests were interrupted.

**Fix.** `BufferedResult` checks the interrupt before each 256 KB, in both directions.

**Cost.** None.

**Test.** `InterruptSpanTest.cancelEndsAFetchOfBufferedRows`.
