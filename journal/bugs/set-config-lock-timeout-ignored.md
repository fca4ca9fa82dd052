# A query ignored its own `set_config('lock_timeout', ...)`

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `SELECT set_config('lock_timeout', '1', true), pg_advisory_xact_lock(1)` waited without limit, as did a row lock and `nextval`.
PostgreSQL 15 gives 55P03.

**Cause.** The transaction got the timeout only at the start of each statement.

**Fix.** `set_config` passes it on.

**Cost.** Not measured.

**Test.** `DdlLockTest.queryObeysItsOwnLockTimeout`.
