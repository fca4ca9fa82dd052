# A locked join with ORDER BY and LIMIT returned wrong rows

Status: fixed

**Found by** an independent tester (a model), with `locked_join_wrong_rows.sql`.

**Symptom**: With no concurrent write, 3 returned rows failed the join condition and 6 were missing.

**Cause**: `IncrementalSort` reads one row ahead, and restores only its own layout. `LockRows`, above it, overwrote
other columns of the join's outer row.

**Fix**: `TableReader.protectSlots` restores them. Adding the locked columns to the sort's layout was rejected: they
would enter the scan's column mask, and cause needless conflicts.

**Cost**: Not measured.

**Test**: `LockedJoinTest.lockDoesNotDisturbAJoinThatASortReadsAhead`.
