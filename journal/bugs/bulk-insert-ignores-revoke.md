# A statement combined revoked privileges with newer rows

Status: fixed

**Found by** an independent tester (a model), with `10-rows/bulk_insert_ignores_revoke.py`.

**Symptom.** After `REVOKE SELECT`, an open transaction's `INSERT ... SELECT` copied a row that was written later.

**Cause.** That of [bulk-insert-keeps-obsolete-plan.md](bulk-insert-keeps-obsolete-plan.md). An advisory lock or a function's DDL in a
query moved the snapshot in the same way.

**Fix.** The load reruns. Also, a change that may withdraw a privilege marks `AlterationIds.PRIVILEGES`. An attempt that began behind
such a mark is stale once its snapshot moves, and neither it nor a cursor catches up.

**Failed attempts.** None.

**Cost.** One rerun, or 40001 for a statement that cannot rerun.

**Test.** `ObsoletePlanTest.bulkInsertIsPlannedInTheSchemaWhoseRowsItReads` and
`functionDoesNotMoveAStatementPastTheRevocationOfItsPrivilege`.
