# A streamed query could not call a volatile function through a stable one

Status: fixed

**Found by** an independent tester (a model), with `streamed_query_refuses_volatile_callee.sql`.

**Symptom.** 25006 after 256 KB of results, although the function only computed.

**Cause.** The call asked for the coordinator, but a query that has sent rows cannot start again.

**Fix.** From then on the function runs on the replica, as in a READ ONLY transaction.

**Cost.** None.

**Test.** `RoutineStatementTest.streamedQueryCanCallAVolatileFunction`.
