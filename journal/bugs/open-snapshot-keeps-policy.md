# A changed policy did not apply to an open snapshot

Status: fixed

**Found by** a review of the manual (by a model).

**Symptom.** After `ALTER POLICY`, an open transaction still read the rows that its snapshot's policy shows. PostgreSQL applies the new policy to a table that the transaction has yet to read, and makes the DDL wait otherwise.

**Cause.** Policies and views are part of the snapshot's catalog.

**Fix.** The next statement gets 40001 if the change may hide rows from its role (`LaterRowFilters`): row security starts to apply, a permissive policy is gone, a restrictive one is new, a policy uses a replaced view or routine,
or a view is replaced whose sources the role cannot read in full. Policies are compared by their conditions, so one that is dropped and created again fails no one.
A plan from the snapshot's own catalog is not reused then. On the coordinator, a created or dropped policy now counts as a change of privileges.

The first version missed a view under another, and a view's replaced function, which an independent tester (a model) found with `nested_view_keeps_old_filter.py`. Their users now count as replaced.

**Rejected.**

- The new policy on the old rows is not serializable. On PostgreSQL 18, one transaction changed a row's tenant from 1 to 2 and the policy likewise.
  The row was visible before and after it, but an open `SERIALIZABLE READ ONLY` transaction counted 0 rows.
- A wait for all open readers lets any follower's idle session block DDL.
- The error itself was rejected at first, since it fails a reader. But a `REVOKE` does too, and an idle transaction could read hidden rows without bound.

**What remains.** Any other replaced function keeps its snapshot's body, and an open cursor its plan. So does one that a policy reaches only by dynamic SQL.

**Cost.** A reader that is subject to the changed policy or view gets 40001, where PostgreSQL's continues. Exempt roles and other tables are not affected.

**Test.** `LaterPrivilegesTest.statementFailsIfALaterFilterMayHideItsRows` and `TransactionKnownIssuesTest.changedPolicyFailsTheNextStatement`, which expected PostgreSQL's empty result before.
`rowsAndSystemTablesKeepTheSnapshot` expected the old rows after `ENABLE ROW LEVEL SECURITY`, and now enables it on another table.
`TransactionKnownIssuesTest.readerSurvivesAStricterPolicy` shows the cost, and `LaterPrivilegesTest.replacedFunctionHidesItsRowsFromAnOpenTransaction` what remains. Both are expected to fail.
