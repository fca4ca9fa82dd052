# Values drawn after an uncommitted `ALTER SEQUENCE ... RESTART` can repeat after a failover

Status: refuted

**Found by** a developer (a model), by reading the fix of [an earlier bug](unchanged-alter-sequence-keeps-draws.md).

**Symptom.** A transaction restarts a sequence and draws from it. A failover aborts the transaction, and the sequence later returns
the same values.

**Cause.** `RESTART` takes new storage, which is discarded with the transaction, and the sequence resumes at its old position.

**Why it is no bug.** PostgreSQL 15 does the same. A sequence had returned 1, and an open transaction ran `RESTART 10` and drew 10 to
108. After a checkpoint, `pg_ctl stop -m immediate` and recovery, the next value was 2, so 10 to 108 follow again.

**Test.** None.
