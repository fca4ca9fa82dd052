# A failover in a procedure lost its committed settings and temporary tables

Status: fixed

**Found by** an independent tester (a model), with `failover_in_procedure_empties_temporary_table.py`.

**Symptom.** After 08007, a temporary table that the procedure had truncated, filled and committed was empty. Committed settings and new
temporary tables were gone.

**Cause.** Only a statement's final reply carried the session's state.

**Fix.** Each commit that changes that state sends it with its announcement, and is confirmed by a second intermediate reply. After a loss,
`ProcedureCommits` restores the last confirmed state. If the unconfirmed commit changed temporary definitions, either version may name freed
storage, so the session ends with 57P01, as after any such commit in doubt. Both replies need cluster version 5.

**Cost.** Two round trips to the session's node for each commit of a procedure that changes a setting or a temporary definition.

**Test.** `ProceduralCodeTest.failoverKeepsTheCommittedSettings`, which was expected to fail, and the two tests after it. One of them fails
the coordinator at every point of two commits.
