# `SlowTakeoverTest` failed on a busy host

Status: fixed

**Found by** the developers (models), twice, at load averages of 80 and 120.

**Symptom.** A write was not refused within 6 s, and a read did not wait.

**Cause.** Inferred from the code: the test set each node's view, and sent its request before the event loops had taken it. On the old route, a write becomes a commit in doubt, which rightly waits, and a read succeeds.

**Fix.** The test waits for the loops. Its limits are unchanged.

**Cost.** None.

**Test.** `SlowTakeoverTest`.
