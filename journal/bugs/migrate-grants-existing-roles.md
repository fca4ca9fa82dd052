# `quorate migrate` gave the source's roles the privileges of the cluster's

Status: fixed

**Found by** an independent tester (a model), by reading (KS10). Its fixer, also a model, found the injection by reading.

**Symptom.** A role that the cluster already had gained the members of its namesake. The owner of a source database could also store SQL in
its `search_path`, by `SET FROM CURRENT`, which the command put unquoted into a superuser's statement.

**Cause.** Only `CREATE`, `ALTER` and `COMMENT` were withheld from existing roles, and by their quoted names. The `search_path` was trusted
to be a list of identifiers.

**Fix.** A new membership of or in an existing role is a finding, unless the member is a superuser already. Names are compared unquoted.
Each element of the path is a literal. Superusers of the source are still copied, as `pg_dumpall` does, and as the manual says. The
command's own queries already had an empty `search_path`.

**Cost.** An operator who created a role in advance grants its memberships too.

**Test.** `MigrateCommandIT.givesTheSourceNoPrivilegeOfTheClustersRolesAndPrintsNoPassword`.
