# A join with a union of constants kept its row after a lock wait

Status: open

**Found by** a developer (a model), as the remainder of [nested subqueries](nested-subquery-rechecked-after-lock-wait.md).

**Symptom.** At READ COMMITTED, a statement skipped a row that now matched another constant. PostgreSQL changed it.

**Cause.** PostgreSQL's recheck keeps no row of such a union, so it tries all of them. `FullRecheck` kept the joined one.

**Fix.** `FullRecheck` loads each constant row in turn and takes the first that passes. The first fix covered derived tables in inner joins. The second made the recheck a list of stages with
backtracking, so that the nullable side of an outer join gets nulls only if no constant satisfies `ON`. It also looks through filters, which an independent tester (a model) reported too, with `filtered_union_recheck_skips_row.py`, and an inlined `WITH`.
The backtracking also restores the nulls that a failed try gave another relation.

The nullable side keeps its row if it joins the union with another relation. So does a union of a table and constants, since the recheck does not know which branch gave the row.

A `MERGE` keeps its source row on purpose. On a table without an index, PostgreSQL matches another constant, but writes the values of the first. That was copied, and [undone](merge-union-updates-other-key.md).

Before that, 17 of 600 random statements with such joins differed from PostgreSQL 15, all in one way: its `UPDATE` stores the new constant, but `RETURNING` of the union's column gives the old one. That was not copied.
With an index on 10,000 rows, 7 of 400 differ: PostgreSQL's `UPDATE` then skips a row that matches a constant, in one case the same constant as before. So its result depends on its plan, and Quorate's is that of the plan without an index.

**Cost.** At SERIALIZABLE, such a statement runs again after any change of a column that its conditions read.

**Test.** `KnownDifferencesTest.joinWithAUnionOfConstantsMatchesAgainAfterALockWait`. `unionOfATableAndAConstantMatchesAgainAfterALockWait` and
`outerJoinWithAJoinOfConstantsMatchesAgainAfterALockWait` are expected to fail.
