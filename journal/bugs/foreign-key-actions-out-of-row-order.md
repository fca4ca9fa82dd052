# Foreign key actions ran out of row order

Status: fixed

**Found by** an independent tester (a model), with `foreign_key_actions_out_of_row_order.py`.

**Symptom**: `RESTRICT` let a row be deleted, and a cascade got a false 23505.

**Cause**: Actions ran by constraint. Without an index, one scan also updated the children in their own order instead of
their parents'.

**Fix**: Each event handles one parent. A scan for each, as in PostgreSQL, would be quadratic, so `ChildFinder` caches
the children of the following events during one scan, and every action reports its writes to the caches.

**Cost**: A cache holds at most `work_mem`, about 140,000 parents and children by default, so a larger cascade without
an index scans the table once for each such part. Not measured.

**Test**: `ScriptTest` with `foreign-key-actions.sql`, and `DifferentialIT.foreignKeyActionsMatchPostgres`.
`ChildFinderTest.cascadesWithoutAnIndexFollowRowsThatOtherActionsMove` covers the cache, and also passes on the old
code.
