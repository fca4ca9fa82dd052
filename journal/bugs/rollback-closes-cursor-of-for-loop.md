# ROLLBACK closed the cursor of a running FOR loop

Status: fixed

**Found by** an independent tester (a model), with `rollback_closes_cursor_of_for_loop.sql`.

**Symptom.** XX000 in the next iteration.

**Cause.** The undo action of OPEN ignored that the cursor was pinned.

**Fix.** It leaves a pinned cursor to its loop.

**Cost.** None.

**Test.** `RoutineStatementTest.rollbackKeepsTheCursorOfAForLoop`.
