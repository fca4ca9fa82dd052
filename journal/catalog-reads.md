# Validating reads of the catalog

- Area: Transactions
- Decision: Name lookups and catalog queries are validated, by ID

## Problem

A transaction recorded the tables that it used, and failed if one was altered under an exclusive lock. Nothing else in
the catalog was validated, so a serializable transaction could read a view before and after `CREATE OR REPLACE`, and
commit. The same held for a renamed schema, a new table earlier in the search path, a missing table that appeared, enum
labels, and queries of the system catalogs.

## Options

| Option | Result |
|---|---|
| Fail on any schema change | Every `CREATE INDEX`, `ANALYZE` or new tenant would abort all open writers |
| Lock what is read, as PostgreSQL does | Views join the hottest locks, DDL waits for idle readers, and names are still not covered |
| Record the catalog's keys as ordinary reads | A lookup for each object at each commit, and no key stands for a missing name |
| **More IDs in the existing list of used tables** | Chosen. The list is compared only when the schema version has changed |

## Decision

`NameResolver` collects the OID of each object that it finds, and a hash of each schema and name that it tried first. A
cached plan keeps them. `CatalogReads` marks the IDs that a schema change alters by comparing the catalogs before and
after, so no DDL statement can forget to. A system catalog or a catalog function records one ID that every change marks.
`regclass` input is the exception, because a `serial` default calls it.

Grants, indexes and new enum labels do not fail the users of a table: they change no result that was read. With the
default search path, a statement records one more ID for each table, for the missing `$user` schema. That cost is part
of the figures in [undurable-commits.md](undurable-commits.md#cost).

## Reads by name

One ID for all system catalogs broke Flyway. Its first connection checks `pg_class` for the history table and inserts the
history row; its second commits the migration; then the first commits, and got 40001. The migration stayed, unrecorded.
The first guess, that the failing transaction had only taken an advisory lock, was wrong: the driver's log showed the insert.

| Option | Result |
|---|---|
| Do not validate system catalogs, as PostgreSQL | Allows write skew, and a result that changes within a transaction |
| Order the reader before the schema change | A read-only observer would close a cycle; see [skip-locked.md](skip-locked.md) |
| Evaluate the query's filter on both catalogs | Exact, but a filter cannot travel in an access log, and each commit would build catalog rows |
| **An ID for the rows of `pg_class` and `pg_namespace` with one name** | Chosen. The planner passes an equality on the name to the scan |
