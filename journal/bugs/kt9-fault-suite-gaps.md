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

**Review.** An independent reviewer (a model) compared the suite with d28f5e9, c12581d2 included.

| Change | Verdict |
|---|---|
| `STALL_COORDINATOR_DISK` excuses one election | Weaker, [as the three seconds require](ke1-two-hung-disks.md). It has since been tightened |
| The library translates wall clock deadlines | Less load after a jump, but [that load was a defect of the suite](clock-jumps-starve-fault-runs.md). The jumps are the same |
| The library stalls more calls; large probes are woken; `JOBS` and `LOSE_TWO_DISKS` | Stricter |
| Aborts of the wrapper's probes are counted; terms outside rounds, commit gaps, the offered rate and cancels are checked | Stricter |
| `RecordingSession` times each request | As strict |
| A round in `findsAnAbortOfAProbeWithoutAFailover` lasts 1 s instead of 2 | As strict: it avoids the new check of commit gaps, and asserts the same |
