# A cursor ignored DDL on a partition that it had yet to reach

Status: fixed

**Found by** an independent tester (a model), with `10-rows/cursor_misses_partition_change.py`.

**Symptom.** A serializable cursor returned 5,000 of 5,100 rows, or committed a cycle with a `TRUNCATE`.

**Cause.** The partition was recorded in the transaction's snapshot, which had passed the change, and not in the cursor's.

**Fix.** A table is recorded in the snapshot that reads it. A cursor keeps the commit of its plan when it takes a later snapshot, and
gets 40001 for a table that has changed since.

**Failed attempts.** None.

**Cost.** None.

**Test.** `CursorTest.cursorOfAWriterFailsIfAPartitionThatItHasYetToReachIsReplaced`.
