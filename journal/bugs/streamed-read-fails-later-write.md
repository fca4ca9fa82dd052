# A write failed after a streamed query with late random values

Status: fixed

**Found by** an independent tester (a model), with `streamed_read_fails_later_write.py`. Streaming from the session's own node caused it, and it was never released.

**Symptom.** With no fault and no other session, `COMMIT` got 40001 after a large query whose first 256 KB used no random value, and whose rest used over 16,384.

**Cause.** The decision to stream knew only the values used so far. The recording overflowed later, so the coordinator's repetition could not match.

**Fix.** A call of a random or clock function is a plan effect, `GENERATES_VALUES`, and such a plan is not streamed locally.

**Cost.** Such a query moves to the coordinator, as in the last release, so a failover fails its transaction.

**Test.** `ReadingTransactionTest.writeFollowsAStreamedReadOfLateVolatileValues`.
