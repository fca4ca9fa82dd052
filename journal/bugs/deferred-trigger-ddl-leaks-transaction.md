# A deferred trigger's schema change leaked its transaction

Status: fixed

**Found by** an independent tester (a model), with `deferred_trigger_ddl_leaks_transaction.py`.

**Symptom.** The statement hung, its locks stayed, and other sessions on its channel got 40001.

**Cause.** [The edit had no stamp](deferred-trigger-ddl-splits-catalog.md), so `checkCommittable` threw, and nothing ended the transaction.

**Fix.** Besides that fix, `ReadWriteTransaction.commit` aborts after a failed check, and after any exception of validation. It does not
once the commit is linked, since the log may have it.

**Cost.** None.

**Test.** `CommitWorkTest`.
