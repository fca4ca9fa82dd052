# A `DO` block ignored the `lock_timeout` that it set

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** `do_block_ignores_lock_timeout.py`: after `SET LOCAL lock_timeout` in a block, its `ALTER TABLE` waited without limit.
PostgreSQL gives 55P03.

**Cause.** The transaction got the timeout once, before the whole block.

**Fix.** `BlockExecutor` passes it before each statement of the block, and at its end.

**Cost.** None.

**Test.** `DdlLockTest.doBlockObeysItsOwnLockTimeout`.
