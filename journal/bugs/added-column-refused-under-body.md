# `ADD COLUMN` got 2BP01 if a body had an unqualified column of that name

Status: fixed

**Found by** a comparison with PostgreSQL 18 (by a model).

**Symptom.** PostgreSQL accepts the column, and the body keeps its own.

**Cause.** The stored text would have become ambiguous, or have denoted the new column, so `MeaningCheck` refused.

**Fix.** `BindingTrace` records a qualifier for each such name, unless an inner alias hides it, and the body gets those of the new column's name.
The new text must have one trace in both catalogs. **Still open** for a `NATURAL JOIN`, an output name in `GROUP BY`, and a hidden qualifier.

**Cost.** The stored text of such a body changes.

**Test.** `DefinitionMeaningTest.columnOfABodyIsNotCapturedByAnAddedColumn`. `KnownDifferencesTest.bodyPermitsANewColumnOfANaturalJoin` is expected to fail. So is `bodyPermitsANewColumnWithTheNameOfAGroupedOutput`.
