# With pgjdbc's autosave, an error in an unfetched row fails the transaction

Status: fixed

**Found by** an independent tester (a model): `unfetched_row_error_fails_autosave_commit.py`.

**Symptom.** A result set with a fetch size stays open, and a row that is never fetched divides by zero. Every later statement and `commit()` get 22012.

**Cause.** The automatic SAVEPOINT computes the portal's remaining rows, and gives their error to all savepoints of its name.

**Earlier fix.** None. Discarding that error [silently undid a statement](autosave-undoes-previous-statement.md), which was worse. A fix needs
portals that [stay paused through other statements](kl11-row-limit-runs-later-rows.md).

**Cost.** None.

**Fix.** From cluster version 4 on, the query is [suspended in a frame of its own](../statement-frames.md). That closes the cases left open above.

**Test.** `FailedSavepointRollbackTest.errorOfAnUnfetchedRowDoesNotFailTheCommit`.
