# In autocommit, a deferred foreign key was checked before the deferred triggers

Status: fixed

**Found by** an independent tester (a model), with `autocommit_checks_precede_deferred_triggers.sql`.

**Symptom.** A statement whose deferred trigger inserts the parent got 23503.

**Cause.** Outside a block, a deferred check ran at the end of its statement, as nothing was thought to follow.

**Fix.** `DeferredChecks.tryDefer` also defers while a deferred trigger is pending.

**Cost.** None.

**Test.** `CommitWorkTest`.
