# A row whose move was skipped was in no transition table

Status: fixed

**Found by** an independent tester (a model), with `10-rows/skipped_move_missing_from_old_table.sql`.

**Symptom.** The row was deleted, and a trigger's total kept it.

**Cause.** `PartitionedUpdater.moveRow` returned before it captured the row.

**Fix.** It captures the old row.

**Failed attempts.** None.

**Cost.** None.

**Test.** `ScriptTest` with `partition-transitions.sql`, recorded from PostgreSQL 15.
