# One transaction of a recorded load got 3B001

Status: not reproduced

**Found by** the recorded load of an independent tester (a model), once, under faults. That record was not available.

**Symptom.** None in a later run of 6,585 transactions with three faults. Only the workloads that allow for a missing savepoint got 3B001.

**Cause.** Unknown. The only source of the error is `TransactionBlock.findSavepoint`, whose names are on the session's node and which no
fault removes. A client gets it if it rolls back to a SAVEPOINT that had failed, as pgjdbc's `autosave` can. A fault
[no longer fails that command](automatic-savepoint-meets-failover.md).

**Fix.** None.

**Cost.** None.

**Test.** None.
