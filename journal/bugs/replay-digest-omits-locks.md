# A replay could move a lock that its digest omitted

Status: fixed

**Found by** an independent tester (a model), with `replay_digest_omits_locks.py`, as the remainder of [an earlier fix](replay-ignores-holder-of-original-lock.md).

**Symptom.** A ticket that had been inserted for seat 1 committed for seat 2, after another session had deleted seat 1 during a failover.

**Cause.** The digest of a statement's locks left out `KEY SHARE`, and so foreign keys, and the keys that it inserted. A step of local execution had none.

**Fix.** The digest has every lock of a stored row. Absent keys have a second one, which is compared unless the replay took new sequence or clock values, or the first
execution met a READ COMMITTED conflict. Local execution computes the first digest by itself, and it is compared only for steps whose locks were granted. A local write by key that returns
no row sends none: its client was promised no lock, and it is the ledger's usual statement.

**Cost.** A hash for each row lock of local execution, and 16 bytes in the reply of a forwarded insert; not measured. A replay also fails if a changed row, and no other holder, has changed its keys.

**Test.** `ReplayExclusionTest.replayMustTakeEveryKindOfLockOnTheSameKey`.
