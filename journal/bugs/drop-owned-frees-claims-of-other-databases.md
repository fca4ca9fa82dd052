# `DROP OWNED` freed the claims of temporary tables in other databases

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** After `DROP OWNED` in one database, `DROP ROLE` succeeded although the role owned a temporary table in another. PostgreSQL gives 2BP01.

**Cause.** A [claim on a role](dropped-role-owns-temporary-table.md) did not name its database.

**Fix.** From cluster version 5, a claim's value also has the database's OID. `DROP OWNED` and `REASSIGN OWNED` keep the claims of other databases that still exist.

**Cost.** Four bytes for each claim. A claim from before version 5 is still freed from any database.

**Test.** `TemporaryRoleDependencyTest.releaseCoversOnlyItsOwnDatabase`.
