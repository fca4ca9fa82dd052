# An extended-protocol COPY committed at CopyDone

Status: fixed

**Found by** an independent tester (a model): KL8.

**Symptom.** A later error in the pipeline did not undo it.

**Cause.** The Sync after Execute made it an autocommit statement, but COPY ignores that Sync.

**Fix.** The message after CopyDone decides: Sync commits before CommandComplete, and anything else continues the transaction. A
COPY that Sync follows directly still checks deferred constraints at its own end, since deferring them would limit its size by
memory.

**Cost.** Such a COPY waits for its reply barrier before its commit; not measured.

**Test.** `PipelineTransactionTest.syncDuringCopyCommitsNothing`.
