# A rename broke a table whose CHECK or index used its whole row

Status: fixed

**Found by** an independent tester (a model): `rename_breaks_whole_row_expression.py`.

**Symptom.** Every INSERT, or every statement, got 42703.

**Cause.** Renames rewrote neither a whole-row reference nor a field selection.

**Fix.** Both renames go through `RowReferences`. Looking for the same mistake showed that an index on the whole row went stale
when a column was added, dropped or changed, so it is now rebuilt; and a generated column could use the whole row, which now gets
PostgreSQL's 42P17.

**Cost.** That rebuild.

**Test.** `DependencyTest.expressionsOfTheWholeRowSurviveRenames` and `indexOfTheWholeRowFollowsItsColumns`.
