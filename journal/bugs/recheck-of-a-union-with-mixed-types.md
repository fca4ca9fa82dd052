# A recheck tried all constants of a union with mixed types

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** After a lock wait at READ COMMITTED, a statement joined with `SELECT 1, 10 UNION ALL SELECT 2, 20.5` changed a row that PostgreSQL skips.

**Cause.** The fix for [unions of constants](union-of-constants-keeps-its-row.md) took every such union. PostgreSQL flattens one, and so tries its other constants, only if all
branches have the same column types.

**Fix.** The binder records whether a branch was cast, and `FullRecheckPlanner` keeps the joined row of such a union.

**Cost.** None.

**Test.** `KnownDifferencesTest.joinWithAUnionOfConstantsMatchesAgainAfterALockWait`.
