# A READ ONLY transaction could take no ID or advisory lock after a query

Status: open

**Found by** an independent tester (a model): KL19.

**Symptom.** txid_current() and pg_advisory_xact_lock got 25006.

**Cause.** The first query had put the transaction on the session's replica.

**Fix.** The snapshot stays there, and such a statement runs in a companion transaction on the coordinator, whose loss gives
40001. One part is open: at SERIALIZABLE, a query that also reads a table needs both the replica's snapshot and the coordinator,
and still gets 25006.

**Cost.** None for other transactions.

**Test.** `ReadOnlyLockTest`; `queryOfATableCanLock` is expected to fail.
