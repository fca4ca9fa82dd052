# A table copy failed if the publisher had revoked `pg_locks`

Status: fixed

**Found by** an independent tester (a model), with `table_copy_needs_pg_locks.py`.

**Symptom.** Each copy by a role that is no superuser got 42501.

**Cause.** A regression of [the wait for unfinished commits](table-copy-misses-unfinished-commit.md), which read that view.

**Fix.** It calls `pg_lock_status()`, whose privilege is separate.

**Cost.** None.

**Test.** `CopySnapshotIT.copyNeedsNoPrivilegeOnTheLockView`.
