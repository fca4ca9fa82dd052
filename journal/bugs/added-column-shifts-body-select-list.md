# A new column shifted the values after `*` in a body

Status: fixed

**Found by** an independent tester (a model), with `added_column_shifts_body_select_list`.

**Symptom.** After `ADD COLUMN`, `INSERT INTO history SELECT *, 'archiver' FROM item` in a `BEGIN ATOMIC` body stored its values in other columns.

**Cause.** `BindingTrace` recorded neither the columns of a star nor the number of an `INSERT`'s values.

**Fix.** It records both. A star may gain columns only at its end, and only as the last item of a select list. Otherwise `MeaningCheck` replaces it
by its old columns, as PostgreSQL does at creation. If that text is invalid, or the star is that of `TABLE` or `(row).*`, the change gets 2BP01.

**Rejected.** Refusing each such change, since PostgreSQL accepts it.

**Cost.** The stored text of such a body changes. Rows that an earlier release stored in the wrong columns cannot be detected.

**Test.** `DefinitionMeaningTest.addedColumnShiftsNoValueOfABody` and `addedColumnIsRefusedIfAStarCannotBeExpanded`.
