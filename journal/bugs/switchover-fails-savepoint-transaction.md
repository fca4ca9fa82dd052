# A switchover failed a transaction whose first command was SAVEPOINT

Status: fixed

**Found by** an independent tester (a model), with `switchover_fails_savepoint_transaction.py`.

**Symptom.** The first statement after the switchover got 40001.

**Cause.** The savepoint opened the transaction on the coordinator and forbade its replay, but only a statement makes a
switchover wait for it.

**Fix.** Savepoints before the first statement stay in the replay record, and travel with that statement. Making
SAVEPOINT a statement was rejected, since it would take a serializable snapshot before the first query.

**Cost.** None.

**Test.** `ReplayCoverageTest.switchoverKeepsATransactionThatHasOnlySavepoints`.
