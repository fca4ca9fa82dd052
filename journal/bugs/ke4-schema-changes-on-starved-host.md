# Schema changes wait over 3 s in failovers on a starved host

Status: open

**Found by** the developers (models): KE4.

**Symptom.** With three clusters on 32 cores, at a load average of up to 109, schema changes waited up to 4.7 s, and 11 of 12 runs
failed.

**Cause.** All DDL takes one lock, which the suite's 11 DDL clients hold across their round trips. On eight saturated cores, a transaction's first
`DROP TABLE` waited 2.5 s on average for it, and each later statement took 20 to 150 ms. With less load the wait was 0.4 s.

**Fix.** Two contributions are gone: [the suite starved its own nodes](clock-jumps-starve-fault-runs.md), and
[the holder queued for a worker](schema-lock-holder-queues.md). A lock for each object was not attempted: a catalog is one versioned value.

**Cost.** None.

**Test.** `FailoverLockWaitTest.schemaChangeDoesNotWaitForAnUnrelatedOne` passes, since [only related changes wait](../concurrent-schema-changes.md) now. `scripts/fault-test --clusters 3` was not repeated, so this stays open.
