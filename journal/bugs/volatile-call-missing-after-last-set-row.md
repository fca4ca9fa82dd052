# A volatile function beside a set-returning one ran less often than in PostgreSQL

Status: fixed

**Found by** a developer (a model), as the remainder of [an earlier comparison](volatile-calls-merged.md).

**Symptom.** `SELECT nextval('s'), generate_series(1, 2)` drew two values, and PostgreSQL three, so later rows got other values. `DISTINCT ON` without `ORDER BY` drew none for the rows that it skipped.

**Cause.** PostgreSQL evaluates the whole select list in the step that finds a set exhausted.

**Fix.** From cluster version 5, `ProjectSet` makes the same discarded calls. Of 27 forms, 24 give PostgreSQL 15's values. The manual lists the other three: an unused output that correlates its subquery,
an output of `EXISTS`, and a function of `ROWS FROM` that reads another outer row than its neighbor.

**Cost.** One more call for each input row, and such a projection is not parallel.

**Test.** `KnownDifferencesTest.setReturningFunctionCausesAnExtraVolatileCall` and `volatileCallCountIsPostgresqls`.
