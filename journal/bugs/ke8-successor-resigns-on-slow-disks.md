# On slow disks, a healthy successor resigned before its first commit

Status: fixed

**Found by** a simulator test of the probation (a model), as KE8.

**Symptom.** With every sync taking 200 to 500 ms, one crash caused two or three elections.

**Cause.** A takeover had 500 ms for a majority's sync, and a write that queues behind another sync takes two.

**Fix.** Every node times commits. If each of the last three took over 100 ms, its takeover's timeouts grow by twice the excess, to at most 1 s. One slow or stalled disk does
not slow commits, so it earns no allowance.

A stall of one successor in its first 1.5 s still causes an election. The three seconds need that, and they are the brief's promise.

**Cost.** Where a majority is that slow, a faulty successor is replaced up to 500 ms later. `scripts/simulate 8300000 8000` passed, with a longest outage of 2,400 ms.

**Test.** `StalledSuccessorTest.firstSuccessorCommitsIfAllDisksAreSlow`.
