# A cancel during a driver's SAVEPOINT missed a long statement

Status: fixed

**Found by** an independent tester (a model), with `savepoint_discards_cancel_of_large_statement.py`.

**Symptom.** A statement of hundreds of kilobytes succeeded, although it was canceled after its driver had begun to send it.

**Cause.** The cancel passed to the next statement only if its first message had arrived whole, and ended whenever the session waited for input.

**Fix.** It also passes to a partly received message, and lasts until that statement's Execute, a Flush or the end of its cycle.
Counting an incomplete message as a statement in [the earlier fix](autosave-discards-cancel.md) had not helped by itself, since the idle session still cleared the cancel.
The bug was then listed as a difference from PostgreSQL, and its expected-failure test deleted. That test is restored.

**Cost.** None.

**Test.** `FailedSavepointRollbackTest.cancelOfASavepointFailsAPartlyReceivedStatement` and `cancelOfASavepointFailsAPartlyReceivedExecution`.
