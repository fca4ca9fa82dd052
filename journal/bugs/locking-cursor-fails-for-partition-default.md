# A READ COMMITTED cursor got 40001 for DDL on a later partition

Status: fixed

**Found by** an independent tester (a model), with `locking_cursor_fails_for_partition_default.py`.

**Symptom.** A cursor `FOR UPDATE` failed after `SET DEFAULT`, `RENAME` or `TRUNCATE` of a partition that it had yet to reach. It came with the fix of
[omitted rows](cursor-misses-partition-change.md).

**Cause.** A partition was locked at its first row, and a fetch cannot be planned again.

**Fix.** At READ COMMITTED, a cursor or a suspended portal with a locking clause locks all partitions of the table when it opens, so the DDL waits, as in PostgreSQL.

**Failed attempts.** None.

**Cost.** One table lock for each partition, also for those that the query prunes, on which PostgreSQL may let DDL proceed.

**Test.** `LockingCursorTest`.
