# A Flyway migration was applied twice after DDL on another object with the same name

Status: fixed

**Found by** an independent tester (a model): `flyway_table_named_as_schema.py` and `flyway_other_schema_repeats_migration.py`.

**Symptom.** A migration committed, and the transaction of its history row got 40001, if the migration created a table with the name of
its schema, or if another Flyway created its history table in another schema meanwhile.

**Cause.** All rows of `pg_class` and `pg_namespace` with one name shared one read ID.

**Fix.** A schema's row has its own ID, and so has a relation's row in one schema. `JoinGraph` gives a scan of `pg_class` the schema's name
if an inner join with `pg_namespace` fixes it. That scan also records the schema's row, which covers a renamed schema.

Earlier releases of cluster version 3 do not mark the new IDs. So only a transaction that runs on the coordinator records them, as
Flyway's does because of its advisory lock, and DDL still marks the shared ID. No format changes.

**Cost.** One more ID for each object that is created, dropped or renamed; not measured. A transaction that runs on its session's node, a
query without the join, and a read of other columns such as `relacl` keep their needless conflicts.

**Test.** `CatalogReadTest.lookupByQualifiedNameDependsOnlyOnThatRelation` and `unrelatedChangeDoesNotFailTheCommit`.
`CatalogReadIdTest` covers mixed clusters.

**Later.** Since [cluster version 4](../cluster-version-4.md) every member marks the IDs of rows, so that branch and its test are deleted.
