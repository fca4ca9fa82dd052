# A failover in an overload may never recover

Status: open

**Found by** the developers (models): KC5.

**Symptom.** With 34,000 connections, 14 event loops and 9 to 36% steal, one of six trials was overloaded before the kill and
never recovered.

**Cause.** Not diagnosed. It is not known whether the cluster would have recovered once the load fell.

**Fix.** None, and the trial was not repeated. The [queues' shared deadline](ke6-queue-timeouts-add-up.md) refuses work earlier;
its effect here is unknown.

**Cost.** None.

**Test.** `benchmarks/connections.sh 6800 15000 7 kill` on a host that cannot carry that rate. No test is marked as expected to
fail: the bug needs a saturated 32-core host, and does not show in every run.
