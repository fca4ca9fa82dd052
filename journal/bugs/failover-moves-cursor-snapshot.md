# After a failover, a cursor that read through a function continued on a later snapshot

Status: fixed

**Found by** an independent tester (a model), with `failover_moves_cursor_snapshot.py`.

**Symptom.** At READ COMMITTED, `FETCH` returned a value that was committed after `DECLARE`.

**Cause.** Only a cursor whose plan named a table counted as having lost its snapshot.

**Fix.** So does one that calls a routine.

**Cost.** Its next `FETCH` gets 40001, as that of a cursor on a table does.

**Test.** `ProceduralCodeTest.cursorThatReadsThroughAFunctionTakesNoLaterSnapshotInAFailover`.
