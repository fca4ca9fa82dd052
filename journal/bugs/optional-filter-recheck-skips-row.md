# A recheck took a subquery under OR or NOT for a semijoin

Status: fixed

**Found by** an independent tester (a model): `optional_filter_recheck_skips_row.py`.

**Symptom.** After a READ COMMITTED lock wait, `UPDATE ... WHERE 5 IS NULL OR EXISTS (...)` skipped a row whose old and new
versions both qualified. It was a regression from the [full recheck](kb4-read-committed-reruns.md).

**Cause.** `FullRecheckPlanner` required an unchanged key for each `IN` or `EXISTS` that was a conjunct after simplification.
PostgreSQL does so only for a conjunct as written, and not for a volatile condition or an `EXISTS` that has `WITH` or lacks
`WHERE`.

**Fix.** Those subqueries run again. `JoinGraph` does not join a subquery that a recheck runs, since the two would share slots.

**Cost.** In a statement that locks rows, such a subquery is a filter and cannot drive an index lookup, as in PostgreSQL. Not
measured.

**Test.** `FullRecheckTest.subqueryThatIsNoSemiJoinMayMatchAnotherRow`.
