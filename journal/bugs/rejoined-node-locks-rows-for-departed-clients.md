# A follower that returned from a partition locked rows for clients that had left

Status: fixed

**Found by** an independent tester (a model), with `rejoined_node_locks_rows_for_departed_clients.py`.

**Symptom.** Writers on healthy nodes waited about 10 s, until the departed clients' kernels next retransmitted.

**Cause.** The node took the deferred locks of its idle transactions as soon as it had a route, and sent their clients nothing.

**Fix.** Within 15 s of an outage, a session sends a keep-alive when it requests its deferred locks, and every 250 ms until it has them. A closed socket answers with a reset, which ends the
session. It is not sent at other times, since some pools take data on an idle connection for a failure.

**Cost.** None outside those 15 s. The locks of a departed client are held for one round trip.

**Test.** `DeferredLockTest.rejoinedFollowerProbesItsClientBeforeItTakesLocks`.
