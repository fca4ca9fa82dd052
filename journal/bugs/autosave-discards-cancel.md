# With pgjdbc's autosave, a cancel during the automatic SAVEPOINT was discarded

Status: fixed

**Found by** an independent tester (a model): `autosave_discards_cancel.py`.

**Symptom.** A statement of 3 s that was canceled after 0.1 s succeeded, and its row committed.

**Cause.** pgjdbc sends SAVEPOINT as a simple query ahead of the statement. It completed despite the cancel, which ended at its ReadyForQuery.

**Fix.** A cancel of a simple query's final SAVEPOINT also applies to the next statement, if its first message had arrived. The first attempt counted any
message, so a Flush carried the cancel to a later statement (`savepoint_cancel_fails_later_statement.py`).
[A very long statement](autosave-discards-cancel-of-long-statement.md) still misses it.

**Cost.** None.

**Test.** `FailedSavepointRollbackTest.cancelOfAnAutomaticSavepointFailsItsStatement` and `cancelOfASavepointEndsDespiteAQueuedFlush`.
