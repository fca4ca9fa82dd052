# A pool's reset of a schema that was never committed threw 08001 after a commit

Status: fixed

**Found by** an independent tester (a model): `pool_schema_reset_fails_after_commit.py`.

**Symptom.** Under HikariCP with a schema and without autocommit, a new connection's borrower set a schema, rolled back, and committed another
transaction. With no node reachable, `close()` threw 08001.

**Cause.** [The earlier fix](pool-reset-fails-after-commit.md) deferred only a `setSchema` that replaces a committed one, and the rollback
had also undone the pool's initial call.

**Fix.** 45c61ac8 deferred any `setSchema` that followed an earlier one, and was reverted. A rollback did not undo the deferred call, so the next
borrower wrote to another schema, as `deferred_schema_reaches_next_borrower.py` showed. Now the deferred call stays part of its transaction:
the next physical connection makes it with autocommit off, and a `rollback()` or a failed `commit()` before then discards it. Both scripts pass.

**Cost.** Such a `setSchema` no longer reports the outage itself; the next statement does.

**Test.** `JdbcWrapperIT.schemaResetDuringAnOutageSucceedsAfterARolledBackSchema` and `deferredSchemaEndsWithItsTransaction`.
