# The manual omitted a READ ONLY transaction's 40001 for a table lock

Status: fixed

**Found by** an independent tester (a model): `read_only_lock_table_fails_in_failover.py`.

**Symptom.** A `READ ONLY` transaction that ran `LOCK TABLE` after a query got 40001 in a failover. The manual allowed that only
after an ID or an advisory lock.

**Cause.** [Such a `LOCK`](read-only-lock-table-after-query.md) goes to the coordinator, and the lock ends with it. The error is
right, since a writer can then change the table.

**Fix.** docs/sessions.md and the README's deliberate costs name table locks. No code changed, so the script still reports the 40001.

**Cost.** None.

**Test.** `ReadOnlyLockTest.lossOfATableLockFailsTheTransaction`.
