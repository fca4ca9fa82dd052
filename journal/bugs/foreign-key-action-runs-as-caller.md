# A foreign key action ran the child's expressions with the caller's privileges

Status: fixed

**Found by** an independent tester (a model), with `foreign_key_action_runs_as_caller.py`.

**Symptom**: A tenant's `CHECK` reset a sequence and added a cluster member when a superuser deleted a parent row.

**Cause**: The child's `RowUpdater` got the statement's context, with its current role.

**Fix**: `ExecutionContext.runAsOwner` makes the child's owner the current role. Meanwhile `set_config` refuses `role`,
`session_authorization` and `session_replication_role`, which the session's user would authorize. The migration of
generated columns, which also runs checks, uses it too. Whether an error shows a row still depends on the caller's
privileges.

**Cost**: One catalog lookup for each child; not measured.

**Test**: `ScriptTest` with `foreign-key-actions.sql`.
