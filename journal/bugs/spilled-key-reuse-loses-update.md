# A READ COMMITTED write missed a row that a spilled transaction had renumbered

Status: fixed

**Found by** an independent tester (a model), with `spilled_key_reuse_loses_update.py`.

**Symptom.** `UPDATE 0` and `DELETE 0` for rows that existed at all times.

**Cause.** A spilled commit leaves no versions. The statement ran again if its key was absent, but rechecked another row that had taken the
key.

**Fix.** It also runs again if the row differs and a spilled commit may have written its key.

**Cost.** Such a statement takes a new snapshot, or gets 40001 if it has streamed output.

**Test.** `SpillTest.readCommittedWriterFindsARowThatASpilledCommitHasMoved`.
