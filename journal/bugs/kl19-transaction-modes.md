# Commands before the first query fixed the snapshot and the modes

Status: open

**Found by** an independent tester (a model): KL19.

**Symptom.** After SET LOCAL ROLE, SET CONSTRAINTS or LOCK, the first query missed a later commit, and SET TRANSACTION ISOLATION
LEVEL got 25001. SET transaction_isolation got 0A000.

**Cause.** These commands read the catalog, and so started the transaction.

**Fix.** The two SET commands run in a read-only transaction of their own if none has started. On the coordinator, the first query
after only such commands moves the snapshot. SET of the three modes by name is SET TRANSACTION. One part is open: the isolation
level cannot change after LOCK, since it is the class of the transaction that holds the lock. Replaying LOCK in a new transaction
was rejected, since it would release the lock meanwhile. So was changing the level in place: the level travels only with a
transaction's first request, and a coordinator of an earlier release would silently keep the old one. A prototype that accepted
the SET confirmed this for today's coordinator too: after a change to SERIALIZABLE, a second query saw a later commit. A fix must move
the locks to a transaction of the other class, in a request of a new cluster version.

**Cost.** One more quorum round for a transaction that begins so; not measured. It can now run locally after SET LOCAL ROLE.

**Test.** `TransactionModesTest`; `isolationCanBeSetAfterLock` is expected to fail.
