# A pool's reset of a schema that was never committed throws 08001 after a commit

Status: open

**Found by** an independent tester (a model): `pool_schema_reset_fails_after_commit.py`.

**Symptom.** Under HikariCP with a schema and without autocommit, a new connection's borrower set a schema, rolled back, and committed another
transaction. With no node reachable, `close()` threw 08001.

**Cause.** [The earlier fix](pool-reset-fails-after-commit.md) defers only a `setSchema` that replaces a committed one, and the rollback
had also undone the pool's initial call.

**Fix.** 45c61ac8 deferred any `setSchema` that followed an earlier one, and was reverted. A rollback did not undo the deferred call, so the next
borrower wrote to another schema, as `deferred_schema_reaches_next_borrower.py` showed.

**Cost.** None.

**Test.** `JdbcWrapperIT.schemaResetDuringAnOutageSucceedsAfterARolledBackSchema`, expected to fail.
