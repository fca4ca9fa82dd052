# A write that was canceled in a failover ran again and committed

Status: fixed

**Found by** an independent tester (a model): `cancel_lost_in_failover.py`.

**Symptom.** An autocommit write that got a cancel or its timeout while the coordinator was paused ran on the successor, with no
limit.

**Cause.** Each request, and the commit, cleared the interrupt, and the timer fires only once.

**Fix.** An interrupt now stays set in `RoutedTransaction` until the session ends the client's statement. Each later request fails
with it, and so does a commit that has writes and is not yet sent. A commit in doubt is still settled first. A transaction without
writes is not failed at its commit, since the error would hide a session-level advisory lock that it had got.

**Cost.** One more future stage for each request; not measured.

**Test.** `InterruptSpanTest.interruptedAutocommitWriteIsNotRunAgain`; `canceledWriteThatHadCommittedSucceeds` is its control.
