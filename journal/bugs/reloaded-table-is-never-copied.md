# A subscription never copied a table that was reloaded in a loop

Status: open

**Found by** an independent tester (a model).

**Symptom.** While PostgreSQL ran `BEGIN; TRUNCATE; INSERT; COMMIT` without a pause, each copy got 40001. The copy ends once there is a pause, and no row is wrong.

**Cause.** It is a regression from [the check for a rewritten table](subscription-copies-rewritten-table-as-empty.md), which cannot tell a `TRUNCATE` from a rewrite. The slot's creation waits for one reload, and the `COPY` for the next.

**Fix.** None. The check stays, since the old bug lost rows silently. Restarting only if the columns, the access method or the persistence have changed was considered and not built: it would miss `SET UNLOGGED` followed by `SET LOGGED`, and lose rows again.

**Test.** `CopySnapshotIT.copyNeedsNoRestartAfterATruncate`, which is expected to fail.
