# A batch that got 40001 stayed queued, and committed twice

Status: fixed

**Found by** an independent tester (a model): `failed_batch_runs_twice.py`.

**Symptom.** The retry of a three-row batch committed six rows.

**Cause.** The wrapper threw 40001 for the lost transaction before pgjdbc's `executeBatch`, which is what empties the batch.

**Fix.** `StatementHandler.execute` empties the batch however the call ends.

**Cost.** None.

**Test.** `JdbcWrapperIT.batchThatGotARetryableErrorIsEmpty`.
