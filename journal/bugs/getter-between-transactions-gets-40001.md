# A getter between transactions got 40001, and failed the next transaction

Status: fixed

**Found by** an independent tester (a model), by reading.

**Symptom.** With autocommit off, `getSchema()` or `getTransactionIsolation()` after `commit()` got 40001 if the node had failed. A retry loop could take that for the committed transaction's.
The next transaction got 40001 too, since a pool does not roll back after a getter.

**Cause.** The wrapper took any call with autocommit off for a part of a transaction.

**Fix.** Between transactions a call that cannot commit moves to the next node, as a setter does.

**Cost.** None.

**Test.** `JdbcWrapperIT.getterAfterACommitFailsNeitherThatTransactionNorTheNext`.
