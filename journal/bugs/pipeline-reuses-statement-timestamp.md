# Prefetched statements shared one statement_timestamp()

Status: fixed

**Found by** an independent tester (a model): `pipeline_reuses_statement_timestamp.py`.

**Symptom.** Two calls around pg_sleep(1) in a forwarded pipeline were equal.

**Cause.** Only a REQUEST frame carries a timestamp.

**Fix.** The coordinator adds its monotonic time since that frame. Its own wall clock was rejected, since skew could make a
session's timestamps go backward. A replay uses the time at which the session's node took the reply, so a client that saw the
value gets 40001 in a failover, as before.

**Cost.** One clock read for each forwarded request; not measured.

**Test.** `PipelineTransactionTest.eachStatementHasItsOwnTimestamp`.
