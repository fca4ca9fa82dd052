# An Execute message for a declared cursor returned wrong rows

Status: fixed

**Found by** an independent tester (a model), with `execute_of_cursor_returns_wrong_rows.py`.

**Symptom.** Rows with an enum, record or regclass had twice their columns, and the next FETCH of a postponed cursor ran
its query again.

**Cause.** Two regressions: only FETCH removed the second format of a buffered row, and only FETCH consumed a postponed
start.

**Fix.** Execute does both, with the same code.

**Cost.** None.

**Test.** `CursorTest.executeMessageReturnsEachColumnOnce` and `executeMessageStartsAPostponedCursorOnce`.
