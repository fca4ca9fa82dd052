# migrate --skip-refused gave roles access that they lacked in the source

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** A view or a `SECURITY DEFINER` function of `pg_database_owner` ran as a superuser, and the rows that a refused restrictive policy had hidden were readable.

**Cause.** Each refused statement was omitted, although these remove access.

**Fix.** The command stops at an object whose owner the cluster lacks. A refused restrictive policy is created with `USING (false)`. It also stops after a refused `REVOKE` from `PUBLIC` on a built-in object that the cluster has, and omits the memberships of a role with `NOINHERIT`, which before PostgreSQL 16 only the role's attribute shows. A membership with `ADMIN OPTION` is granted without it, so that the group's restrictive policies apply.

**Rejected.** Giving the object to the database's owner, who can be a superuser. Stopping at each refused `REVOKE`, most of which name a refused object.

**Cost.** `--check` lists no finding after such an object. A source that restricts a built-in object must grant it again first. A refused `REVOKE` on a type is only reported, since `USAGE` reveals no row. By reading, a membership with `SET FALSE` is omitted, which frees its member from the group's restrictive policies.

**Test.** `MigrateCommandIT.skippedStatementAddsNoAccess`, `cannotSkipARevocationOnABuiltInObject`, `keepsAMembershipWithoutItsAdminOption` and `omitsTheMembershipsOfARoleWithNoinherit`.
