# A cancel of a forwarded pipeline was discarded

Status: fixed

**Found by** an independent tester (a model): `prefetched_pipeline_loses_cancel.py`.

**Symptom.** The pipeline ran on, and committed.

**Cause.** The interrupt reached a statement that only waited for its reply barrier, and the next prefetched request cleared it.

**Fix.** `ForwardedSession` keeps an interrupt until the next REQUEST frame, fails the next prefetched request with it, and makes
no early commit. With an older coordinator, the session's node fails the first request that was not prefetched.

**Cost.** Not measured.

**Test.** `InterruptSpanTest.cancelReachesThePrefetchedStatementsOfAPipeline`.
