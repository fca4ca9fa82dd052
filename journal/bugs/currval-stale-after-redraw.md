# currval returned a discarded value after a redraw

Status: fixed

**Found by** an independent tester (a model), with `currval_stale_after_redraw.py`.

**Symptom.** A transaction committed a reference to an ID that no row had.

**Cause.** After a confirmed statement, the node replaced all of the session's sequence values with those from before
the replay.

**Fix.** It adds only the values that the confirmed statement drew (`SequenceValues.withAll`).

**Cost.** None.

**Test.** `SequenceOrderTest.confirmedStatementKeepsTheRedrawnCurrval`.
