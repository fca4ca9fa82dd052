# `pg_cancel_backend` gave XX000 on a node that was paused

Status: fixed

**Found by** an independent tester (a model), once in a recorded load with pauses of 6 s.

**Symptom.** The call failed with "internal error: AdminException: no result for the status".

**Cause.** It asks its node's protocol thread for the members, with a timeout of 2 s, which a pause of the process exceeds. Nothing converted that failure.

**Fix.** `ClusterInspector.listNodeIds` reports 55000, as does a request that another node does not answer. The views that cover all nodes share it.

**Cost.** None.

**Test.** `InterruptionTest.cancelBackendWithoutTheMemberListIsNoInternalError`, which injects the failure.
