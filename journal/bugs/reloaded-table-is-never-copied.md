# A subscription never copied a table that was reloaded in a loop

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** While PostgreSQL ran `BEGIN; TRUNCATE; INSERT; COMMIT` without a pause, each copy got 40001. The copy ends once there is a pause, and no row is wrong.

**Cause.** It is a regression from [the check for a rewritten table](subscription-copies-rewritten-table-as-empty.md), which cannot tell a `TRUNCATE` from a rewrite. The slot's creation waits for one reload, and the `COPY` for the next.

**Fix.** After a change of storage, the copy peeks at its own temporary slot, which starts at its snapshot. If that has a `TRUNCATE` of the table, the catch-up discards the copied rows anyway, so the copy counts. Any other result, or an error, restarts it as before.

**Rejected.** Restarting only if the columns, the access method or the persistence have changed would miss `SET UNLOGGED` followed by `SET LOGGED`, and lose rows again. A lock from another connection before the slot's creation deadlocks: the next `TRUNCATE` waits for it with a transaction ID, for which the slot waits.

**Cost.** After a change of storage, PostgreSQL decodes up to a million changes, rounded up to whole transactions, into a temporary file. A copy still restarts after a rewrite, after a `TRUNCATE` that comes later than that, and after one that is not published, such as that of a partition under `publish_via_partition_root`.

**Test.** `CopySnapshotIT.copyNeedsNoRestartAfterATruncate` and `copyRestartsIfTheStreamDoesNotTruncateItsTable`. The tester's script passes with PostgreSQL 15 and 18. `copyNeedsNoRestartAfterARewriteThatKeepsItsRows` is expected to fail.
