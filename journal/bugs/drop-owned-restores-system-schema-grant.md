# DROP OWNED left privileges on the system schemas

Status: fixed

**Found by** an independent tester (a model), with `drop_owned_restores_system_schema_grant.sql`.

**Symptom.** The role kept `USAGE` of `information_schema`, and `DROP ROLE` got 2BP01.

**Cause.** The record of a database has the ACLs of its system schemas, and `OwnedObjects` stored that record as it was before the
statement.

**Fix.** It changes the ACL of the present record.

**Cost.** None.

**Test.** `CodeRoleTest.dropOwnedRevokesPrivilegesOnTheDatabaseAndItsSystemSchemas`.
