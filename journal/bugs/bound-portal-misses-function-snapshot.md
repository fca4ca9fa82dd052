# A bound query that read only through a function missed the snapshot of its Bind

Status: fixed

**Found by** an independent tester (a model), with `bound_portal_misses_function_snapshot.py`.

**Symptom.** Three rows of one result showed three states of a table.

**Cause.** `BoundQueries` opened a query with effects at Bind only if its text named a relation.

**Fix.** It also opens one that calls a user's function.

**Cost.** One more request for such a portal, if its Execute does not follow its Bind.

**Test.** `BoundPortalTest.queryWithEffectsGivesItsStableFunctionTheSnapshotOfItsBind`.
