# migrate ran a function of any role of the source as the superuser

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** A role that owned one schema of the source was a superuser in the cluster after `quorate migrate`.

**Cause.** An array or composite literal, or a partition bound, runs its domain's check when the definition is bound. The check changed `search_path` for the command's later statements. Of 15 kinds of definition, none ran a user's function in another way.

**Fix.** During a superuser's schema change with `check_function_bodies = off`, as in any restore, a check of another role's domain runs as that role in a restricted operation, which undoes its settings.

**Rejected.** Skipping the check, since a stored literal is not checked again, and any role can set that parameter.

**Cost.** Such a check lacks the privileges that the dump grants later, which [made some restores fail](restore-denies-domain-check.md).

**Test.** `MigrateCommandIT.runsNoCheckOfAnotherRolesDomainAsTheSuperuser`.
