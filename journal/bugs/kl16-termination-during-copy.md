# pg_terminate_backend during COPY sent no 57P01

Status: fixed

**Found by** an independent tester (a model): KL16.

**Symptom.** The connection closed after a second, with no error.

**Cause.** A session that waited for COPY data counted as having a request in progress, which might be a commit.

**Fix.** A session that waits for input is terminated at once, like one that waits for its client to read.

**Cost.** None.

**Test.** `SessionLivenessTest.terminationDuringCopyIsReported`.
