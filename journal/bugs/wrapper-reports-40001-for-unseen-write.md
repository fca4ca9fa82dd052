# The JDBC wrapper reported 40001 for a query that had committed a write

Status: fixed

**Found by** an independent tester (a model), with `wrapper_reports_40001_for_unseen_write.py`.

**Symptom.** An autocommit query whose reply was lost got 40001 after its commit, so a retry repeated the write.

**Cause.** The wrapper takes a query for a read unless its text shows a write, and relies on the node to refuse the others. The node did not refuse a query
with `nextval` or `FOR UPDATE`, a function named like a keyword, or a STABLE function that calls a writing one. Neither side counted `pg_logical_emit_message`.

**Fix.** `SqlEngine.forbidsHiddenWrite` applies to every query whose text shows no write. A keyword or a name with a system prefix is not evidently a user's function.
A query that runs routines is checked again after its execution, by whether its transaction has written. `SqlKind` knows `pg_logical_emit_message`.
Two designs were rejected without being built. Refusing each plan with a STABLE function would add round trips to every query under such a policy, and an exception handler could catch a refusal of the nested statement.
`COPY TO` and `EXPLAIN` never get 40001 for a lost reply, and are no longer refused, which fixes `wrapper_refuses_copy_of_view.py`.

**Cost.** A query that writes through a STABLE function runs twice, and the first run is rolled back. If that run had an irreversible effect, the client gets 25P01.

**Test.** `WrapperSessionTest`, `SqlKindTest`.
