# A statement of over 128 KB hung behind a deferred lock wait

Status: fixed

**Found by** an independent tester (a model): `large_statement_hangs_session.py`.

**Symptom.** The node never read the rest of the message.

**Cause.** Reading had stopped at the read-ahead limit, and the end of the wait resumed the session only for a whole message.

**Fix.** The session is idle during the wait, and reads input as any idle session does.

**Cost.** None.

**Test.** `SessionLivenessTest.largeStatementIsReadWhileDeferredLocksAreTaken`.
