# A node that a test had paused still answered a request

Status: fixed

**Found by** CI: `JdbcWrapperIT.lateReplyOfACopyReachesNoLaterQuery` once ended its `COPY` without an error, 80 ms into the test.

**Symptom.** A request that was sent just after `LocalCluster.pause` got its reply. Only tests and `quorate bench failover` pause nodes.

**Cause.** `kill -STOP` returns once the signal is queued. The other threads run until the main thread is scheduled, and takes it.

**Fix.** `pause` waits until the kernel reports the process as stopped. No limit, workload or seed of a test changed.

**Cost.** None.

**Test.** That test, which fails only now and then. On busy cores, a two-thread echo server answered after 24 of 200 such signals without
the wait, and after none of 200 with it.
