# A query timeout kept the wrapper on a paused node for 11 s

Status: fixed

**Found by** an independent tester (a model): `query_timeout_blocks_failover.py`.

**Symptom.** The statement returned after 11 s instead of 1 s.

**Cause.** pgjdbc waits `cancelSignalTimeout`, 10 s, for the paused node to close the cancel request's connection.

**Fix.** That property defaults to `socketTimeout`.

**Cost.** None.

**Test.** `JdbcWrapperIT.queryTimeoutDoesNotDelayLeavingAPausedNode`.
