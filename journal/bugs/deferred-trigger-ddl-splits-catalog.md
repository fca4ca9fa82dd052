# A deferred trigger's schema change was stored but not announced

Status: fixed

**Found by** an independent tester (a model), with `deferred_trigger_ddl_splits_catalog.py`.

**Symptom.** After a `TRUNCATE` in a deferred trigger, running nodes kept the old storage. Rows that were written there were lost at a
restart.

**Cause.** `prepareCommit` ran in the frame that fired the triggers, which hides the writes of nested statements. The stamp and the change
log omitted their edits.

**Fix.** `CatalogStore.prepareCommit` and `UncommittedCatalog.addEdit` expose all writes first, whoever calls them. Rows that 8459effd wrote
to discarded storage cannot be found afterwards.

**Cost.** None.

**Test.** `CommitWorkTest`.
