# After a clock was set back, a failover aborted transactions whose locks no one else had held

Status: fixed

**Found by** an independent tester (a model), with `clock_step_refuses_replay.py`.

**Symptom.** `COMMIT` got 40001 for lost locks. `FaultsIT` met it now and then after a clock jump.

**Cause.** For each of 256 buckets of sessions, the log had only the latest start time of a transaction whose locks were revoked. Every
earlier start time counted as revoked.

**Fix.** `RevokedTransactions` logs the process ID and the start time of each session's last revoked transaction, and compares them for
equality. They follow the old fields, and are written from cluster version 5.

**Other attempts.** One entry for each process ID was rejected: the late loss of an old channel could replace the session's newer
revocation. Entries are kept by lock group.

**Cost.** A revocation logs up to 408 bytes instead of 16. Past 32 revoked sessions of one bucket in one term, about 8,000 in all, the
oldest are again known only by their latest start time.

**Test.** `RevokedTransactionsTest`.
