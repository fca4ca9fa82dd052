# An imported snapshot gave its first statement revoked privileges

Status: fixed

**Found by** an independent tester (a model), with `imported_snapshot_restores_privileges.py`.

**Symptom.** After `SET TRANSACTION SNAPSHOT`, a role read a table whose `SELECT` had been revoked since the export, rows behind row security, and `pg_authid`.

**Cause.** [Later privileges](open-transaction-keeps-revoked-privileges.md) were checked only from the second statement on, since a first one has a new snapshot.

**Fix.** An imported snapshot counts as reused from its start.

**Cost.** None.

**Test.** `SlotIT.exportsItsSnapshotToEveryNode`.
