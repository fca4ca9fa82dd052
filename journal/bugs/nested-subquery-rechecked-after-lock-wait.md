# Nested and correlated subqueries were rechecked differently from PostgreSQL

Status: fixed

**Found by** a developer (a model), as the remainder of [the plain form](not-exists-rechecked-after-lock-wait.md).

**Symptom.** After a lock wait, a statement changed other rows than PostgreSQL 15 if its `NOT EXISTS` was within `EXISTS`, had a subquery, or read a view, an outer query or a `MERGE` source;
or if `EXISTS` or `ANY` had an inequality. `(... LIMIT 1) s FOR UPDATE SKIP LOCKED` returned no row if the first was locked.

**Cause.** PostgreSQL turns these into joins, whose recheck keeps the joined row. Quorate ran the subquery again. It also locked the rows of a derived table outside it, and pushed outer subqueries below a lock.

**Fix.** `FullRecheckPlanner` finds the row that the scanned version matched, and repeats the subquery's conjuncts against it, recursively. A derived table that PostgreSQL does not flatten
inherits the locking clause, and a correlated subquery stays above an inner lock. That made the binder's list of directly named tables unnecessary. One wrong guess: a `MERGE`
is an outer join only with an `INSERT` action, not with `WHEN NOT MATCHED THEN DO NOTHING`. A join with a `UNION ALL` of constants [came later](union-of-constants-keeps-its-row.md).

**Cost.** As in PostgreSQL, `FOR UPDATE` of a view with `ORDER BY` locks the rows that an outer join or sort then discards.

**Test.** `LockWaitVariantsTest` and `LockWaitRoutesTest`, and `KnownDifferencesTest.nestedNotExistsIsNotRecheckedAfterALockWait`.
