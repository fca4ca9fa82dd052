# A load in a function could be invisible to the rest of its READ COMMITTED transaction

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** Shown only in a unit test: a later statement, and a locked read of the calling one, found no loaded key.

**Cause.** Loaded keys have no versions, so only a view from after the load has them. The loader required one of the nested statement's
snapshot alone. The next statement keeps its old view if a commit is applied just after it has taken its position.

**Fix.** `Snapshot.requireLoad` passes the requirement to the enclosing snapshots and to later statements.

**Failed attempts.** None.

**Cost.** One comparison for each locked read at READ COMMITTED.

**Test.** `PendingStorageTest.loadOfANestedStatementIsVisibleToLockedReadsAndToTheNextStatement`.
