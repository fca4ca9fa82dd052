# After a lost INSERT, currval returned a value that the successor issued again

Status: fixed

**Found by** an independent tester (a model), with `currval_reveals_undurable_value.py`.

**Symptom.** A client that resolved an 08007 by `currval` found another session's row.

**Cause.** The value reached the session before its reservation was durable, and stayed there when the commit was lost.

**Fix.** The reply waits for the reservation, as in [replay-reuses-undurable-row-id](replay-reuses-undurable-row-id.md).
If the term ends first, `LocalBackend.trackStatement` restores the sequence values from before the statement.

**Cost.** None beyond that wait.

**Test.** `UndurableSequenceValueTest.lostInsertLeavesCurrvalUndefined`.
