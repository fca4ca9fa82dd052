# The outputs of a subquery changed the number of its volatile calls

Status: open

**Found by** a developer (a model), as the remainder of [an earlier comparison](volatile-call-missing-after-last-set-row.md).

**Symptom.** `(SELECT n FROM (SELECT nextval('s') AS n, id) s)` drew a value for each outer row, and PostgreSQL one in all. `EXISTS (SELECT nextval('s'), count(*) ...)` drew none, and PostgreSQL one.

**Cause.** PostgreSQL removes a derived table's unused outputs before it finds the outer references. It drops the select list of `EXISTS` only without aggregates, windows, set-returning calls, `HAVING`, `OFFSET` and locks.

**Fix.** From cluster version 5, `UnusedOutputs` removes them from a subquery with side effects, and such an `EXISTS` keeps its outputs. Of 63 forms that were compared with PostgreSQL 15 and 18, five still differ:

| Forms | Why they stay |
|---|---|
| Two whose outer reference is folded away, as in `true OR id > 0` | Correlation is fixed by the binder. Folding there would raise a constant's error in `CREATE VIEW` |
| An uncorrelated subquery in the outputs of `EXISTS` | It counts as stable, so nothing evaluates it |
| Two of `ROWS FROM` | PostgreSQL calls a function again for each row of the relation that it reads, also an equal one. The cache of a call can compare only values, so it would omit calls |

The removal stops at a join, where an unused lateral reference still repeats the calls in PostgreSQL.

**Regression.** An independent tester (a model) found that an unused output was also removed if its volatile call was in a subquery, so all outer rows got one UUID. It is now kept
(`unusedOutputWithAVolatileSubqueryCorrelatesItsSubquery`), but is still not evaluated, unlike in PostgreSQL. For `IN` in `WHERE`, PostgreSQL 18 repeats the calls for each outer row, and 15 does not; Quorate follows 15.

**Cost.** None for a subquery without side effects.

**Test.** `KnownDifferencesTest.volatileCallCountIsPostgresqls` and `unusedOutputDoesNotCorrelateItsSubquery`. `foldedReferenceDoesNotCorrelateItsSubquery`, `existsWithAnOffsetEvaluatesASubqueryOfItsOutput` and
`functionOfRowsFromRunsOnlyForItsOwnOuterRows` are expected to fail.
