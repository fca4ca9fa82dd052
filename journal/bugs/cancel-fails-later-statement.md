# A completed cancel failed a later statement if a cursor was open

Status: fixed

**Found by** an independent tester (a model): `cancel_fails_later_statement.py`.

**Symptom.** SELECT 1 got 57014, 20 ms after a cancel that had missed a FETCH.

**Cause.** The interrupt marked the cursor's suspended statement, which outlives the client's statement.

**Fix.** An interrupt reaches a backend only while a request is outstanding. If it crosses an intermediate reply, the session
stops that statement and fails the current one. So a marked statement never survives its client statement.

**Cost.** Not measured.

**Test.** `InterruptSpanTest.cancelThatMissesItsFetchSparesTheCursor`.
