# An autocommit write through the wrapper got 0A000 after ADD COLUMN

Status: fixed

**Found by** an independent tester (a model): `wrapper_autocommit_fails_after_add_column.py`.

**Symptom.** A prepared `INSERT` with generated keys got "cached plan must not change result type" once on each connection, where pgjdbc prepares it again.

**Cause.** The wrapper adds BEGIN and COMMIT, and pgjdbc retries only outside a block.

**Fix.** The wrapper also retries, after its rollback, each error that pgjdbc would retry.

**Cost.** None. The added block still causes two other differences: a write after `setReadOnly(true)` gets 25006, and a batch that fails at its commit throws no `BatchUpdateException`.

**Test.** `JdbcWrapperIT.autocommitWriteIsPreparedAgainAfterItsResultTypeChanges`.
