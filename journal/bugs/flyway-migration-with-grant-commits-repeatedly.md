# A Flyway migration with `GRANT` or `ANALYZE` committed at every retry

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** `flyway_migration_commits_repeatedly.py`: the migration committed, and the transaction of its history row got 40001.

**Cause.** A read of `pg_class` or `pg_namespace` by name depended on every column of the row, though Flyway only checks that it
exists.

**Fix.** The planner tells the scan which columns it reads. The OID, name, schema and kind have one read ID, and the other columns
a second one.

**Cost.** In a rolling upgrade from an unreleased build of cluster version 3, an older node's local transaction records only the
first ID, so a concurrent change of the other columns does not fail it.

**Test.** `CatalogReadTest.unrelatedChangeDoesNotFailTheCommit` and `changeOfWhatWasReadFailsTheCommit`.
