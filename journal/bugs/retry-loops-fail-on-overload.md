# The documented retry loops gave up on 53000

Status: fixed

**Found by** a developer (a model), by reading.

**Symptom.** A transaction that waited too long in a start queue, as after a failover under load, got 53000, and each program in
`examples/` exited, although nothing had run.

**Cause.** The loops' lists of retryable SQLSTATEs lacked it.

**Fix.** They retry it after a random delay of up to 250 ms. If `COMMIT` or the query of an outcome gets it, they still ask for the
outcome before any retry, so no transaction commits twice.

**Cost.** A lasting 53000 is reported only after the loops' 30 s.

**Test.** `RetryLoopExamplesIT.examplesRetryAfterAnOverload`.
