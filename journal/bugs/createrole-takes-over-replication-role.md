# CREATEROLE could set the password of a REPLICATION role

Status: fixed

**Found by** an independent tester (a model), with `createrole_takes_over_replication_role.sql`.

**Symptom.** A role with only `CREATEROLE` gave a replication role a password and `LOGIN`.

**Cause.** `RoleDdl.alter` protected only superusers.

**Fix.** Only a superuser alters another role that has `REPLICATION`, as in PostgreSQL 15.

**Cost.** None.

**Test.** `CodeRoleTest.onlyASuperuserAltersAReplicationRole`.
