# An idempotency key's status preceded its rows

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** A serializable transaction that had read a table was told that a key was `committed`, saw no row of that commit, and committed.

**Cause.** The first guess was that the lookup ignores the snapshot. On the coordinator it does not: the locked read advances the snapshot or fails. But a transaction that stays on a replica, because it is `READ ONLY` or its reads are stale, forwards only the call, to a transaction with a snapshot of its own. `quorate_idempotency_xact_id` had the same fault.

**Fix.** If the coordinator reports a commit, the replica looks the key up in the transaction's snapshot, and gives 40001 if it is absent. The answer `in progress` would also be consistent, but a client that polls within one transaction would never end.

**Cost.** Such a transaction now gets 40001, even if it is `READ ONLY`. A status query in autocommit mode is unchanged.

**Test.** `ReadOnlyLockTest.idempotencyKeyIsCommittedOnlyWithItsRows`. `TransactionKnownIssuesTest.readerCanAskAboutALaterIdempotencyKey` shows the cost, and is expected to fail.
