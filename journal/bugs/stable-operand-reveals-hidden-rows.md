# The number of calls of a STABLE function revealed hidden rows

Status: fixed

**Found by** an independent tester (a model), with `stable_operand_reveals_hidden_rows.py`.

**Symptom.** A role read a hidden column by counting the notices of its function in `note >= 'guess' AND amount > report_call()`.

**Cause.** `BarrierPlanner` evaluated the operand before the scan, but the pushed comparison evaluated it again for each row that reached
it.

**Fix.** The gate stores the value of a `GatedValue`, and the comparison reads that.

**Failed attempts.** Two ideas were rejected unbuilt. Keeping the comparison above the barrier costs `owner = current_tenant()` its index,
and the existing `CachedScalar` is bypassed once the function calls `set_config`.

**Cost.** One slot for each such operand below a barrier. The comparison keeps its index.

**Test.** `CodeRoleTest.numberOfCallsDoesNotDependOnAHiddenRow`, with subqueries, a lateral reference, a view, `UPDATE`, `DELETE` and
`MERGE`.
