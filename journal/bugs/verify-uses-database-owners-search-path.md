# `quorate verify` ran a database owner's function as the superuser

Status: fixed

**Found by** an independent tester (a model), with `verify_uses_database_owners_search_path`.

**Symptom.** The database's owner put its own `lower(text)` before `pg_catalog` in the database's search path. Verification, migrations and rebuilds
then called it as the owner of any table.

**Cause.** Two earlier fixes took the database's path as a safe one, but a role that is no superuser can set it.

**Fix.** `SettingDefaults.resolveSearchPath` takes the whole path only if the database's owner is a member of the table's owner. Otherwise it keeps the
schemas in which only such members can create objects, followed by `public`.

**Cost.** In such a database, an index function that finds a name only through a dropped schema cannot be computed in maintenance. It needs a
qualified name or a `SET` clause.

**Test.** `CodeRoleTest.ownersCodeIgnoresTheSchemasOfTheDatabasesOwner`.
