# A role without SELECT read a table through a whole-row reference

Status: fixed

**Found by** an independent tester (a model), with `returning_whole_row_without_select.py`.

**Symptom**: `UPDATE account ... RETURNING to_json(account)` returned every row to a role with only UPDATE.

**Cause**: `DmlPlanner.checkReads` requires SELECT if the binder recorded a use of the target, and a whole row recorded
none. Nor did `tableoid` and `xmax`.

**Fix**: `Scope` records the relation for all three. It records no column for them, because a view of a whole row does
not depend on each column.

**Cost**: Statements that relied on the hole get 42501.

**Test**: `ScriptTest` with `read-privileges.sql`, recorded from PostgreSQL 15.
