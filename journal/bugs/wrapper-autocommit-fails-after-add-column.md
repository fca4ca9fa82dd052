# An autocommit write through the wrapper got 0A000 after ADD COLUMN

Status: fixed

**Found by** an independent tester (a model): `wrapper_autocommit_fails_after_add_column.py`.

**Symptom.** A prepared `INSERT` with generated keys got "cached plan must not change result type" once on each connection, where pgjdbc prepares it again.

**Cause.** The wrapper adds BEGIN and COMMIT, and pgjdbc retries only outside a block.

**Fix.** The wrapper also retries, after its rollback, each error that pgjdbc would retry.

**Cost.** None. The added block caused two other differences, in [read-only mode](wrapper-ignores-read-only-mode.md) and in [a batch's error](wrapper-batch-commit-error-type.md).

**Test.** `JdbcWrapperIT.autocommitWriteIsPreparedAgainAfterItsResultTypeChanges`.
