# MERGE did not recheck the second match of a changed row

Status: fixed

**Found by** an independent tester (a model), with `merge_skips_recheck_on_second_match.py`.

**Symptom**: After a lock wait, MERGE changed a row that failed its `ON` condition, or got a false 21000.

**Cause**: `Merge` overwrote the join's outer row with its newest version, as `LockRows` did.

**Fix**: `Merge` reads its input through `TableReader.protectSlots` too. See
[recheck-skipped-on-second-match.md](recheck-skipped-on-second-match.md).

**Cost**: Not measured.

**Test**: `LockedJoinTest.everyMatchOfAChangedRowIsRechecked`, and
`DifferentialIT.readCommittedSchedulesOfJoinsMatchPostgres`.
