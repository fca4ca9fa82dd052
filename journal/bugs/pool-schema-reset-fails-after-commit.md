# A pool's reset of a schema that was never committed threw 08001 after a commit

Status: fixed

**Found by** an independent tester (a model): `pool_schema_reset_fails_after_commit.py`.

**Symptom.** Under HikariCP with a schema and without autocommit, a new connection's borrower set a schema, rolled back, and committed another
transaction. With no node reachable, `close()` threw 08001.

**Cause.** [The earlier fix](pool-reset-fails-after-commit.md) deferred only a `setSchema` that replaces a committed one, and the rollback
had also undone the pool's initial call.

**Fix.** In an outage, any `setSchema` between transactions that follows an earlier one is deferred.

**Cost.** A rollback does not undo a call that was deferred in this way.

**Test.** `JdbcWrapperIT.schemaResetDuringAnOutageSucceedsAfterARolledBackSchema`.
