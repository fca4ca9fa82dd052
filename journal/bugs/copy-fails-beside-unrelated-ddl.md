# A `COPY` with a foreign key or a serial column got 40001 from unrelated DDL

Status: fixed

**Found by** an independent tester (a model), with `copy_with_foreign_key_fails_beside_unrelated_ddl.py`.

**Symptom.** `pg_restore --jobs` failed, and left partitions empty.

**Cause.** A lock that is first taken after a schema change reruns the statement, which `COPY` cannot do. It locked only its own table and partitions ahead of its input.

**Fix.** It also locks the referenced tables, and the sequences that the table owns. **Still open** for any other sequence, and, by reading, for a table that a trigger writes. To let every first lock of an unchanged object pass would cover those, and was not tried.

**Cost.** DDL on a referenced table waits from the start of the `COPY`.

**Test.** `ObsoletePlanTest.copyOutlastsAnUnrelatedSchemaChange`, and `copyThatUsesAnotherSequenceOutlastsAnUnrelatedSchemaChange`, which is expected to fail.
