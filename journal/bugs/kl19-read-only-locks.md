# A READ ONLY transaction could take no ID or advisory lock after a query

Status: fixed

**Found by** an independent tester (a model): KL19.

**Symptom.** txid_current() and pg_advisory_xact_lock got 25006.

**Cause.** The first query had put the transaction on the session's replica.

**Fix.** The snapshot stays there, and such a statement runs in a companion transaction on the coordinator, whose loss gives
40001. At SERIALIZABLE, a query that also reads a table needs both the replica's snapshot and the coordinator. It runs on the replica,
and fails at its first call for the ID or a transaction-level lock. The companion makes that call, and the query runs again with the
result (`ForwardedFunctionCalls`). Running the query on the coordinator and validating its reads was rejected: an earlier release would skip
that validation, and a changed row would still fail it.

Still open: 25006 comes after 100 different calls, once rows have been sent, or if the calls differ between runs. So it does for a
session-level lock, whose calls are counted, and which such an error would leave held.

**Cost.** Such a query runs once more for each different call. None for other transactions.

**Test.** `ReadOnlyLockTest`; `queryOfATableCanTakeASessionLock` is expected to fail.

## Later fix

A query is now [suspended during each forwarded call](../routing-by-effects.md) instead of run again. That removed the limits on
sequence values, session-level locks, calls in views, and the number and order of locks.
Its test now passes.
