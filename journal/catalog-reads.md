# Validating reads of the catalog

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
