# A child was accepted although its own statement then removed the parent

Status: fixed

**Found by** the differential workload of foreign keys.

**Symptom**: `WITH added AS (INSERT INTO child ...) DELETE FROM parent ...` succeeded and cascaded to the new child,
where PostgreSQL gives 23503. No orphan resulted.

**Cause**: A child's check passed when the row was written, and not at its position in the queue of events.

**Fix**: In a statement that can remove a referenced key, and after `SET DEFAULT`, a `RepeatedCheck` tests the parent
again. Queuing every check was rejected for the memory that bulk inserts would need. One difference was kept: PostgreSQL
also checks the unchanged foreign keys of a row that its transaction wrote before, and so can refuse a cascade whose
result is valid.

**Cost**: One event for each child that such a statement writes; not measured.

**Test**: `ScriptTest` with `foreign-key-actions.sql`.
