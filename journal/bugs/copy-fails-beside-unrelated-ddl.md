# A `COPY` with a foreign key or a serial column got 40001 from unrelated DDL

Status: fixed

**Found by** an independent tester (a model), with `copy_with_foreign_key_fails_beside_unrelated_ddl.py`.

**Symptom.** `pg_restore --jobs` failed, and left partitions empty.

**Cause.** A lock that is first taken after a schema change reruns the statement, which `COPY` cannot do. It locked only its own table and partitions ahead of its input.

**Fix.** It also locks the referenced tables, and the sequences that the table owns.

That left other sequences, the tables of triggers, and other statements that cannot rerun, as after `setval`. For all of those, a first write lock, a first read of a table
and a locked row now fail only if the object has been altered, as for a partition. **Still open** after a change that may withdraw a privilege, such as a `REVOKE`
or another change of an existing object that is no table: a plan does not record the privileges that it needs. A `GRANT` on an object no longer counts, since its new ACL includes the old one.

On three nodes, beside 1,552 unrelated changes and 24 of the trigger's table, 1,165 such `COPY` statements committed and 35 got 40001. The rows and indexes were exact.

**Rejected.** To give such a statement the rule of DDL, which no schema change makes stale. Temporary DDL and `LOCK` rely on a stale snapshot to resolve their names again.

**Cost.** DDL on a referenced table waits from the start of the `COPY`.

**Test.** `ObsoletePlanTest.copyOutlastsAnUnrelatedSchemaChange`, `copyThatUsesAnotherSequenceOutlastsAnUnrelatedSchemaChange` and `copyWithAWritingTriggerFailsOnlyForARelatedChange`. `copyOutlastsAnUnrelatedGrant` covers the `GRANT`, and `copyOutlastsAnUnrelatedRevoke` is expected to fail.
