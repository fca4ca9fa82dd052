# The fault suite leaves some promises unchecked

Status: open

**Found by** an independent reviewer (a model), as KT9.

**Symptom.** It has no check of a slow replica's effect on latency, of connection pools, or of outcomes over seven days. Page faults of mapped files do
not stall. Most batch and DDL probes [can be idle for a whole fault](kt2-fault-load-scales-with-cores.md). A cancel request during a fault need not take effect.

**Cause.** Those clients and faults were not written, and an `LD_PRELOAD` library cannot intercept a page fault.

**Fix.** In part. The suite now checks the offered rate, the wrapper's aborts, `SKIP LOCKED`, sequence order, two lost disks, and elections before,
between and after the rounds. A short stall excuses an election only if one request was blocked for 1.4 s; an idle transaction used to suffice.
After the last round, a cancel request must end a statement on each node.

**Cost.** None.

**Test.** `AvailabilityCheckerTest` and `FaultsIT`, for the closed gaps.
