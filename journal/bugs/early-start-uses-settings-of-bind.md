# A query that started at Bind used the settings of its Bind

Status: fixed

**Found by** an independent tester (a model), as leads without a script.

**Symptom.** Three regressions of [starting at Bind](kb6-portal-snapshot-at-execute.md), each compared with PostgreSQL 15.
`current_user`, `current_setting` and the time zone of the output were those of Bind instead of Execute. VACUUM, DISCARD ALL and
CREATE INDEX CONCURRENTLY got 25001 if a Bind preceded them in their pipeline. A portal that set the search path back to that of its
Bind had no effect.

**Cause.** The rows were computed at Bind, and that start counted as the first statement of the pipeline. A portal runs with the
search path of its Bind, and an unchanged path was taken to mean that it had set none.

**Fix.** If the settings have changed, the first Execute discards the rows and runs the query again, without the writes since its
Bind. It keeps them after a schema change. A transaction that has only
started such queries ends before a command that needs its own. The temporary search path [is marked as such](restarted-portal-role-and-search-path.md).

**Cost.** Such a query runs twice. At READ COMMITTED the second run has a newer snapshot.

**Test.** `BoundPortalTest.queryUsesTheSettingsOfItsExecute`, `bindOpensNoTransactionBlock` and `queryCanSetTheSearchPathOfItsBind`.
