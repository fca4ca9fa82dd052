# A join with a union of constants kept its row after a lock wait

Status: open

**Found by** a developer (a model), as the remainder of [nested subqueries](nested-subquery-rechecked-after-lock-wait.md).

**Symptom.** At READ COMMITTED, a statement skipped a row that now matched another constant. PostgreSQL changed it.

**Cause.** PostgreSQL's recheck keeps no row of such a union, so it tries all of them. `FullRecheck` kept the joined one.

**Fix.** `FullRecheck` loads each constant row in turn and takes the first that passes. That covers derived tables in inner joins. Of 13 statements that were compared with PostgreSQL 15,
four still differ: a union in `WITH`, one on the nullable side of an outer join, and two of `MERGE`, where PostgreSQL matches the other constant but writes the values of the first.

**Cost.** At SERIALIZABLE, such a statement runs again after any change of a column that its conditions read.

**Test.** `KnownDifferencesTest.joinWithAUnionOfConstantsMatchesAgainAfterALockWait`. `outerJoinWithAUnionOfConstantsMatchesAgainAfterALockWait` is expected to fail.
