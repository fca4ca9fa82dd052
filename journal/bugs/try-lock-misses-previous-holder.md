# Flyway applied a migration twice, and failed one of over a minute

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** With default settings, concurrent instances ran an applied migration again. A migration of 63 s failed with 08006.

**Cause.** The first diagnosis blamed the serializable default. In fact Flyway polls `pg_try_advisory_xact_lock`, and only the waiting variant refreshed the snapshot.
The transaction that holds that lock is idle during the migration, and the default idle timeout ended it.

**Fix.** A successful try-lock refreshes the snapshot too. By default, an idle transaction ends only after blocking others for a minute. Its node learns that
from the request behind `pg_blocking_pids`, once for all of its sessions, so no peer format changed.

With Flyway 13.13 on three nodes, four concurrent instances failed in 2 of 7 runs before the fix and in none after, and a migration of 70 s succeeded.

**Cost.** Eight clients that take 3,000 jobs by a try-lock for each row got 4,886 errors 40001 before and 4,696 after, in one run each. An idle transaction can keep its snapshot indefinitely, as in PostgreSQL.

**Test.** `LockFenceTest.successfulTryLockSeesTheCommitOfThePreviousHolder`, `IdleTransactionTest`.
