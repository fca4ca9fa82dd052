# A recheck took a subquery in an outer join's ON for a semijoin

Status: fixed

**Found by** an independent tester (a model): `outer_join_recheck_drops_match.py`.

**Symptom.** After a READ COMMITTED lock wait, `LEFT JOIN ... ON depot_id IN (...)` gave nulls although both versions of the row
satisfied `ON`. It was a regression from the [full recheck](kb4-read-committed-reruns.md).

**Cause.** The recheck required an unchanged key. PostgreSQL evaluates that subquery again.

**Fix.** An outer join's condition is evaluated again, by the [rule for optional filters](optional-filter-recheck-skips-row.md).

**Cost.** See that entry.

**Test.** `FullRecheckTest.subqueryOfAnOuterJoinRunsAgain`.
