# ADD COLUMN corrupted a whole-row index that d28f5e9 had stored

Status: fixed

**Found by** an independent tester of the fixes (a model): `upgraded_whole_row_index_goes_stale.py`.

**Symptom.** A query returned a deleted row.

**Cause.** Older text can have `ROW(t.*)`, or a bare `t` that a new column hides. Both changed their meaning, and [the
rebuild](rename-breaks-whole-row-expression.md) did not see a whole row in them.

**Fix.** ADD COLUMN first brings the table's expressions to the present form.

**Cost.** None.

**Test.** `DependencyTest.addedColumnLeavesNoStaleEntryInAnIndexOfVersion2`.
