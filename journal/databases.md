# Several databases in one catalog

- Area: SQL
- Decision: Each database has its own lookup maps in one catalog version, and a statement sees only its database's and the shared ones. A template is copied under new OIDs.
- Measured: The objects that each of 79 recorded scripts leaves are copied, and equal their template after it is dropped.

## Problem

Django's and Rails's test runners create databases, and a second service needs its own. Names, plans, locks and
notifications all assumed one.

## Options

**A database OID on each schema, and filters in lookups.** This was the first design. It was not built: every function that
takes an OID (`pg_get_viewdef`, `nextval`, `obj_description` and dozens more) and every system view would need a filter, and one
that is forgotten reveals another tenant's objects.

**Separate maps for each database** (chosen). `Catalog` is a view of a `CatalogVersion`, and cannot find another database's object
at all, so no caller changed. Plans are cached by the identity of their catalog, which keeps equal texts apart for free. Code that
must see everything says so with `listDatabaseCatalogs`: DROP ROLE, migrations, verification, and the launchers of replication.

The first sketch repeated the roles in every database's maps, to keep each lookup single. That costs roles times databases in
memory, so shared objects have one map, which a lookup tries second.

## Formats

A record of a database other than `quorate` has a five-byte prefix with its OID. Records, advisory lock keys, idempotency keys,
read IDs and session identities of `quorate` keep the form of cluster version 3, so a rolling upgrade translates nothing. The raise to
version 4 adds `postgres` and the templates, and stores PUBLIC's CONNECT and TEMPORARY, which had been implicit. A login that had
waited for the raise used the catalog from before it, and now reads again.

## Templates

PostgreSQL copies files, so a copy keeps its OIDs. Here OIDs key the records, the table locks and the change log of the whole
cluster; making all those keys pairs was too invasive. `IdTranslator` renumbers the records' JSON by field name, so a new kind of
object needs no code if its fields end in `Oid`. `TemplateCopyTest` runs every script as a template to notice one that does not. Rows
are copied as bytes. Enum labels keep their OIDs because rows store them. `regclass` values would point into the template, so
they are refused, also within the row type of a view. So are rows with an `oid` column, which `tableoid` or an audit trigger fills.

Table locks alone did not make the copy consistent: an enum label could be added, and used, between reading the definitions and
locking the table. Every change of a database takes KEY_SHARE on its definition, so the copy locks that. DROP DATABASE relies on
the same lock, and so is safe even if the search for sessions misses a node.

## Work across databases

A context with another database's catalog is not enough to run its routines: their statements find the catalog through the session.
`quorate verify` therefore ran a tenant's index functions in the operator's database, and now uses an internal session. An error of
such a function also ended the verification and the migration of all later databases; it is now a problem of its table.

## Privileges of the system schemas

`pg_catalog` and `information_schema` have fixed OIDs, which key their records for the whole cluster, so a `REVOKE` on them applied to all databases.
Copies under new OIDs would have broken every comparison with OID 11. A database's definition now holds its own ACLs of the two, and `Catalog` substitutes them in lookups.
The default database keeps the shared records, which is the format of cluster version 3. `DROP ROLE` missed such grants at first, since it searched only the objects that another database stores.

## Not done

The schema lock is still one for the cluster. Publication changes and serializable migrations that read the catalogs take it
exclusively, and delay the schema changes of other databases. They cause no serialization failure there: read IDs include the database.
