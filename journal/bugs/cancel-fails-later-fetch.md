# A cancel spared its own FETCH and failed the next

Status: fixed

**Found by** an independent tester (a model): `cancel_fails_later_fetch.py`.

**Symptom.** A cancel arrived while the client received a FETCH's rows, and a FETCH a second later got 57014.

**Cause.** The interrupt marked the cursor's suspended statement, which outlives the client's statement.

**Fix.** An interrupt reaches a backend only while a request is outstanding. If it crosses an intermediate reply, the session
stops that statement and fails the current one. So a marked statement never survives its client statement.

**Cost.** Not measured.

**Test.** `InterruptSpanTest.cancelThatMissesItsFetchSparesTheCursor`.
