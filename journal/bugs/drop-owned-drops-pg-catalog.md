# DROP OWNED dropped pg_catalog

Status: fixed

**Found by** an independent tester (a model), with `drop_owned_drops_pg_catalog.py`.

**Symptom.** After a role that had been given `pg_catalog` ran `DROP OWNED`, every query of a table got XX000, in every database.

**Cause.** Only `DROP SCHEMA` checked for a system schema.

**Fix.** `Dropper` checks the targets of every drop.

**Cost.** None.

**Test.** `CodeRoleTest.dropOwnedKeepsASystemSchema`.
