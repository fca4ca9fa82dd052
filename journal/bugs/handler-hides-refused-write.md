# An exception handler hid a write that a stale snapshot refused

Status: fixed

**Found by** a developer (a model), from the code.

**Symptom.** After a failed hand-over, a DO block with `WHEN OTHERS` skipped its UPDATE, and the transaction committed.

**Cause.** The replica refuses the write with 25006, which the session turns into 40001, but the handler caught it
first.

**Fix.** No handler catches 25006 on a replica unless the client asked for READ ONLY.

**Cost.** None.

**Test.** `ReadingTransactionTest.writeFailsOnAStaleSnapshot`.
