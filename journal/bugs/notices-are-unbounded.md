# The notices of a statement were buffered without a limit

Status: fixed

**Found by** an independent tester (a model), with `notices_are_unbounded.py`.

**Symptom.** A `DO` block with 300 MB of notices closed its forwarding channel and ran again until its timeout. With
1,500 MB, it ended nodes.

**Cause.** A notice was appended to the output with no reservation, and unlike a row it never caused a chunk to be sent.

**Fix.** A notice is reserved, limited and streamed as a row is. A portal with a row limit also waits for the client to
read its notices.

**Cost.** Like one with many rows, a statement that has sent notices is not rerun after a conflict, and gets 40001.

**Test.** `MemoryPressureTest.noticesReachTheClientWhileTheirStatementRuns`.
