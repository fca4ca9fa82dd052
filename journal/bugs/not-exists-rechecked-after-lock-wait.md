# `NOT EXISTS` was tested again after a lock wait

Status: fixed

**Found by** a developer (a model), who [compared rechecks with PostgreSQL](kb4-read-committed-reruns.md).

**Symptom.** At READ COMMITTED, a `DELETE ... WHERE NOT EXISTS` waited for a row whose new version had a match, and kept it. PostgreSQL 15 deletes it.

**Cause.** PostgreSQL plans an anti join, and its recheck gives each relation only the row that was joined, which here is none. Quorate ran the subquery again.

**Fix.** `FullRecheckPlanner.isAntiJoin` omits the test where PostgreSQL does. The first version also omitted it for a constant row, `UNION ALL` and
a `MERGE` with an outer join, where PostgreSQL keeps the row, so the rule now errs toward testing. Of 111 statements, 106 give PostgreSQL's result.
The other five keep a row that no longer qualifies: their `NOT EXISTS` is within or around `EXISTS`, or reads the source of a `MERGE`. Those forms were
[fixed later](nested-subquery-rechecked-after-lock-wait.md).

**Regression.** An independent tester (a model) found with `not_exists_above_lock_sees_old_row.py` that the test was also omitted outside a locking
subquery or view, and with a volatile call in a nested subquery, so a row that failed it was returned or deleted. It is now omitted only if it is
correlated with tables that its own query names, and its `WHERE` has no subquery.

**Cost.** As in PostgreSQL, a READ COMMITTED statement can write a row whose newest version fails its `NOT EXISTS`. A serializable one cannot.

**Test.** `FullRecheckTest.notExistsIsTestedAgainUnlessItIsAnAntiJoin`, `notExistsOutsideALockingSubquerySeesTheNewestRow` and
`serializableStatementObeysItsAntiJoin`.
