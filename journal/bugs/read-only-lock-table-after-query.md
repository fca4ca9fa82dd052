# LOCK TABLE got 25006 after a query in a READ ONLY transaction

Status: fixed

**Found by** an independent tester (a model), with `read_only_lock_table_after_query.py`.

**Symptom.** `BEGIN READ ONLY; SELECT ...; LOCK TABLE t IN SHARE MODE` got 25006, although the same LOCK worked as the first statement.

**Cause.** The query had put the transaction on the session's replica, and only queries could go to [its companion](kl19-read-only-locks.md).

**Fix.** LOCK TABLE goes there too, in every mode but ACCESS SHARE, which still takes no lock.

**Cost.** Such a transaction gets 40001 in a failover, since its lock is lost. `read_only_lock_table_fails_in_failover.py`, by an
independent tester (a model), showed that the manual's list of such failures lacked this case.

**Test.** `ReadOnlyLockTest.tableCanBeLockedAfterAQuery`, and `lossOfATableLockFailsTheTransaction` for the cost.
