# A row lock ignores a `lock_timeout` that its query's select list sets

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `SELECT set_config('lock_timeout', '100', true) FROM t FOR UPDATE` waited without limit for its first row. PostgreSQL 15 gives 55P03.

**Cause.** PostgreSQL evaluates the select list before it locks a row, and Quorate afterwards. [In `WHERE`](set-config-lock-timeout-ignored.md), the call takes effect.

**Fix.** If a select list calls `set_config` with that name, or with one that is no constant, `SelectBinder` evaluates its stable and volatile
outputs before the lock. Other queries keep their plans, since they decode columns after the lock to avoid reruns.

**Cost.** Such a query reads a row before it locks it, so it does not lock a key that has no row. A serializable one is still validated.
If the row has changed, only the outputs that read it are computed again, where PostgreSQL computes all.

**Test.** `DdlLockTest.queryObeysItsOwnLockTimeout` and `lockingReadThatSetsItsTimeoutEvaluatesItsOutputsInOrder`.
