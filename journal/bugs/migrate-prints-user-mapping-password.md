# `quorate migrate` printed the password of a user mapping

Status: fixed

**Found by** an independent tester (a model), with `migrate_prints_user_mapping_password`.

**Symptom.** The line of the refused `CREATE USER MAPPING` had it.

**Cause.** Only the upper-case `PASSWORD` clause was removed.

**Fix.** A statement is quoted up to its first literal. Literals are also removed from the server's message if the statement mentions a
password, a secret or options. By reading, `sslpassword` was in the arguments of `pg_dump`, and the manual put the password of `--reverse`
on the command line; they now go through a private service file and `QUORATE_REVERSE_PASSWORD`.

**Cost.** Shorter findings.

**Test.** `DefinitionCopierTest`, and `MigrateCommandIT.givesTheSourceNoPrivilegeOfTheClustersRolesAndPrintsNoPassword`.
