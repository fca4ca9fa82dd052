# migrate --skip-refused gave roles access that they lacked in the source

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** A view or a `SECURITY DEFINER` function of `pg_database_owner` ran as a superuser, and the rows that a refused restrictive policy had hidden were readable.

**Cause.** Each refused statement was omitted, although these remove access.

**Fix.** The command stops at an object whose owner the cluster lacks. A refused restrictive policy is created with `USING (false)`.

**Rejected.** Giving the object to the database's owner, who can be a superuser. Stopping at each refused `REVOKE`, most of which name a refused object.

**Cost.** `--check` lists no finding after such an object. A refused `REVOKE` or `NOINHERIT` is only reported.

**Test.** `MigrateCommandIT.skippedStatementAddsNoAccess`. `skippedNoinheritAddsNoAccess` is expected to fail.
