# A pool's close threw 08003 after a successful commit

Status: fixed

**Found by** an independent tester (a model): `pooled_close_fails_after_commit.py`.

**Symptom.** The documented retry loop failed a transaction that `commit()` had resolved as committed.

**Cause.** A connection with state from SQL text closes when its node fails. The pool had seen no error, so it reported that of
its own reset.

**Fix.** After a commit or rollback that succeeds and closes the connection, a pool's reset calls do nothing. The next use gets
40001 with a chained 08003, on which the pool evicts it. A `set_config(..., true)` no longer counts as session state.

**Cost.** None.

**Test.** `JdbcWrapperIT.resolvedCommitThatClosesItsConnectionFailsNoBorrower`.
