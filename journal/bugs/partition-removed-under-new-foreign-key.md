# A partition was removed under a new foreign key

Status: fixed

**Found by** an independent tester (a model), with `partition_removed_under_new_foreign_key.py`.

**Symptom.** `TRUNCATE`, `DROP` or `DETACH` of a partition waited for `ADD FOREIGN KEY`, and then removed referenced rows.

**Cause.** The footprint of a committed change was derived from its records, which do not show the locks that only protected its reads. So
the waiter went on with the referrers of its old catalog.

**Fix.** `CommittedLocks` keeps the locks that each change held, and `CatalogLocks` reruns a statement that takes a conflicting one. See
[Schema change conflicts](../schema-change-conflicts.md).

**Cost.** One more attempt of a statement that has waited.

**Test.** `SchemaChangePairTest`.
