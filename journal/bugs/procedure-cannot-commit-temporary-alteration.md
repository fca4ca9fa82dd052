# A procedure could not commit after it altered a temporary table

Status: fixed

**Found by** a review of the code (by a model).

**Symptom.** `COMMIT` in a procedure or a `DO` block got 0A000 after an `ALTER TABLE` or `CREATE INDEX` on a temporary table that existed before the call.

**Cause.** A failure used to return the session to the definitions from before the call. The refusal outlived [the fix of that](failover-in-procedure-empties-temporary-table.md).

**Fix.** It applies only below cluster version 5, where the commits do not report their definitions.

**Cost.** None.

**Test.** `ProceduralCodeTest.errorKeepsTheCommittedAlterationOfATemporaryTable` and `failoverLeavesAnAlteredTemporaryTableWholeOrEndsTheSession`. They replace a test that was expected to fail,
since only the server's session keeps the committed definitions. `TemporaryAlterationCommitTest` has the refusal at version 4.
