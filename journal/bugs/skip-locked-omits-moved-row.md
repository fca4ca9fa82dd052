# SKIP LOCKED omitted a row whose key had changed

Status: fixed

**Found by** a developer (a model), in a comparison of [bound portals](kb6-portal-snapshot-at-execute.md) with PostgreSQL 15.

**Symptom.** At READ COMMITTED, SKIP LOCKED omitted an unlocked row if a commit after its snapshot had changed the primary key.

**Cause.** The shortcut that skips deleted rows took the deletion at the old key for the end of the row.

**Fix.** The shortcut leaves a moved row to `lockRow`, which follows it as for any locking read. The first fix still tried the
lock of the old key, so an open insert at that key hid the row, as an independent tester (a model) showed with
`skip_locked_omits_moved_row_after_insert.py`. The old key of a moved row is now not locked at all.

**Cost.** One more lookup for each row that SKIP LOCKED tries at READ COMMITTED. Not measured.

**Test.** `BoundPortalTest.skipLockedFollowsARowToItsNewKey` and `SkipLockedMoveTest`.
