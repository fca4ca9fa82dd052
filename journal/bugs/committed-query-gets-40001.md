# The wrapper reported 40001 for a query that had committed

Status: fixed

**Found by** an independent tester (a model): `committed_query_gets_40001.py`.

**Symptom.** An autocommit `SELECT quorate_set_idempotency_key(?)` lost its reply, and the retry got 23505.

**Cause.** `SqlKind` took every SELECT without INTO for a read.

**Fix.** A query that calls a writing function is a write, so it is committed and resolved by ID. One that calls `setval` or an
administration function gets 08007 outside a transaction. The wrapper sees only the statement's text, so it cannot tell that a
view calls such a function.

**Cost.** Two more round trips for those queries.

**Test.** `JdbcWrapperIT.queryThatSetsAnIdempotencyKeyGetsItsTrueOutcome`, and `SqlKindTest`.
