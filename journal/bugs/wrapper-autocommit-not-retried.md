# An autocommit write through the wrapper got 40001 on a healthy cluster

Status: fixed

**Found by** an independent tester (a model): `wrapper_autocommit_not_retried.py`.

**Symptom.** The loser of a race for one row got 40001, where pgjdbc gets a count of 0.

**Cause.** The wrapper adds BEGIN and COMMIT, and a node retries only outside a block.

**Fix.** The wrapper makes the 20 attempts itself, from the second with local execution off. It does not repeat a batch, a
consumed stream or a statement with `setval`.

**Cost.** One more round trip for each retry.

**Test.** `JdbcWrapperIT.autocommitWriteThatLosesARaceIsRetried`.
