# A READ ONLY transaction without a lock or an ID failed in a failover

Status: fixed

**Found by** an independent tester (a model), with `read_only_sequence_reader_fails_in_failover.py`.

**Symptom.** It got 40001 if it had called `pg_sequence_last_value` or `pg_advisory_unlock_all`.

**Cause.** A regression: those calls opened [the companion transaction](kl19-read-only-locks.md), whose loss is fatal.

**Fix.** The companion ends with its first query if that took no ID and can hold no transaction-level lock.

**Cost.** One more round trip for such a query. Not measured.

**Test.** `ReadOnlyLockTest.transactionWithoutALockOrAnIdSurvivesAFailover`.
