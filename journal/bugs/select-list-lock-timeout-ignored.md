# A row lock ignores a `lock_timeout` that its query's select list sets

Status: open

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `SELECT set_config('lock_timeout', '100', true) FROM t FOR UPDATE` waits without limit for its first row. PostgreSQL 15 gives 55P03.

**Cause.** PostgreSQL evaluates the select list before it locks a row, and Quorate afterwards. [In `WHERE`](set-config-lock-timeout-ignored.md), the call takes effect.

**Why it stays open.** No fix was tried. The other order would also change the number of volatile calls for skipped and rechecked rows.

**Test.** `KnownDifferencesTest.rowLockObeysTheTimeoutOfItsSelectList` is expected to fail.
