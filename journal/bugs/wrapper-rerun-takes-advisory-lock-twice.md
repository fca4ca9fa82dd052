# The JDBC wrapper's second run of a query took a session advisory lock twice

Status: fixed

**Found by** an independent tester (a model), with `wrapper_rerun_takes_advisory_lock_twice.py`.

**Symptom.** An autocommit query with `pg_try_advisory_lock` over a view with a STABLE function held its lock twice, so one unlock did not release it. No release had this bug.

**Cause.** The fix of [wrapper-reports-40001-for-unseen-write](wrapper-reports-40001-for-unseen-write.md) refuses such a query after its execution, and the wrapper runs it again. A rollback keeps session locks.

**Fix.** `SqlEngine.refuseNestedWrite` restores the hold counts, as a node does before its own retry. Marking the lock as an irreversible effect was rejected, because the query would then fail with the lock held.

**Cost.** Another session can take the lock between the two runs. A query that is refused after it has released a lock of an earlier transaction gets 25P01.

**Test.** `WrapperSessionTest.refusalAfterExecutionRestoresSessionLockCounts`.
