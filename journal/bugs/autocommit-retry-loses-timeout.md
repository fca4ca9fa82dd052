# A timeout between two autocommit attempts was lost

Status: fixed

**Found by** an independent tester (a model): `autocommit_retry_loses_timeout.py`.

**Symptom.** An UPDATE with a timeout of 55 ms was retried for 0.6 s, and committed.

**Cause.** A failing commit ignored the interrupt, and the next attempt cleared it.

**Fix.** An interrupt now stays set in `RoutedTransaction` until the session ends the client's statement. Each later request fails
with it, and so does a commit that has writes and is not yet sent.

**Cost.** Not measured.

**Test.** `InterruptSpanTest.interruptedAutocommitWriteIsNotRunAgain`, which reaches the same retry through a failover, since that
can be timed exactly.
