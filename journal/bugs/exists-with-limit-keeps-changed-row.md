# EXISTS with LIMIT 1 kept a changed row after a lock wait

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** At READ COMMITTED, the subquery ran again and matched another row, where PostgreSQL skips the changed one.
`DISTINCT`, `GROUP BY` and `ORDER BY` did the same, and evaluated their volatile keys. With `HAVING` it was the reverse.

**Cause.** PostgreSQL removes the clauses that cannot change the result of `EXISTS`, and then rechecks it as a semijoin. The
binder kept them, and took any subquery with `WHERE` for a semijoin.

**Fix.** `SelectBinder.bindExists` applies PostgreSQL's rule. A limit that is no literal is kept, as in a generic plan there.

**Cost.** Such a subquery can now be planned as a join. Not measured.

**Test.** `FullRecheckTest`, and `ScriptTest` with `volatile-calls.sql`.
