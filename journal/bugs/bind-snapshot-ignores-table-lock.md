# The snapshot of a Bind ignored another transaction's table lock

Status: fixed

**Found by** an independent tester (a model), with `bind_snapshot_ignores_table_lock.py`.

**Symptom.** At READ COMMITTED, a FOR UPDATE portal that was bound during another transaction's LOCK TABLE missed that transaction's rows.

**Cause.** A regression of [keeping the snapshot of Bind](kb6-portal-snapshot-at-execute.md). PostgreSQL's Bind waits for its table locks
before it takes the snapshot, and Quorate's takes none.

**Fix.** The query takes a new snapshot if any transaction has held or requested a table lock that excludes writers since its Bind.

**Cost.** A lock on an unrelated table has that effect too.

**Test.** `BoundPortalTest.lockingQuerySeesTheCommitOfATableLockHeldAtItsBind`.
