# The second match of a changed row was not rechecked

Status: fixed

**Found by** an independent tester (a model), with `recheck_skipped_on_second_match.py`.

**Symptom**: At READ COMMITTED, `UPDATE ... FROM`, `DELETE ... USING` and `FOR UPDATE` acted on a row that no longer
satisfied `WHERE`.

**Cause**: `LockRows` loaded the newest version into the frame. A join loads its outer row once, so the second match
took that version for the scanned one.

**Fix**: An operator that overwrites slots of its input restores them before it advances the input.
`TableReader.protectSlots` does that for a locked table, and so also undoes what `UPDATE` writes there for `RETURNING`.
Sorts, windows, aggregates and merges already followed the rule.

**Cost**: Two copies of the table's slots for each locked row, except in a lookup by primary key; not measured.

**Test**: `LockedJoinTest.everyMatchOfAChangedRowIsRechecked`, and
`DifferentialIT.readCommittedSchedulesOfJoinsMatchPostgres`.
