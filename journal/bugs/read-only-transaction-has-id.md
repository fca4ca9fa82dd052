# A READ ONLY transaction was thought to have an ID that it had not asked for

Status: refuted

**Found by** an independent tester (a model): a lead without a script.

**Symptom.** `txid_current_if_assigned()` was said not to be NULL in a READ ONLY transaction.

**Result.** It was not reproduced. 500 random transactions gave PostgreSQL 15's replies, on the coordinator and on a follower. They mixed
queries, advisory locks of both levels, savepoints, LOCK, bound portals, chained transactions and other sessions' commits, at both
isolation levels. No failover was tried. As in PostgreSQL, the result is not NULL after `txid_current()`.

**Test.** `ReadOnlyLockTest.replicaKnowsTheAssignedId`.
