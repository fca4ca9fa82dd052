# A READ COMMITTED UPDATE missed a row among over 4,096 spilled moves

Status: fixed

**Found by** an independent tester (a model), with `spilled_move_of_many_equal_rows_is_missed.py`.

**Symptom.** A spilled commit moved 5,000 rows and inserted equal rows at their old keys. A waiting `UPDATE` changed a new row and missed the moved one.

**Cause.** `MoveLog` records 4,096 keys of a commit. For the others, it assumed a move only if the value had changed.

**Fix.** It assumes a move for every key of such a table whose versions are missing.

**Cost.** After such a commit, a statement that locks an unchanged row of that table may also run again, or get 40001 if it cannot.

**Test.** `LockWaitVariantsTest.updateReachesAMovedRowWhoseKeyHasAnEqualRow`.
