# A `SECURITY DEFINER` function got 25006 for a lock in a READ ONLY transaction

Status: open

**Found by** an independent tester (a model).

**Symptom.** After a query of a READ ONLY transaction, another role's function could take no table lock, advisory lock or transaction ID.

**Cause.** The coordinator makes such a call as the session's role, so every call under another role was refused.

**Fix.** Advisory locks and IDs need no privilege, and are forwarded. A first version chose them by their effects, which also matched the lookups of idempotency keys, whose results depend on the role.
**Still open** for `LOCK TABLE`: the request would have to name the function's owner.

**Cost.** None.

**Test.** `RoutineKnownIssuesTest.securityDefinerOfAReaderCanTakeAdvisoryLocksAndAnId`. Its `securityDefinerOfAReaderCanLock` is expected to fail.
