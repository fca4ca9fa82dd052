# Checking a body ran a role's function as the superuser

Status: fixed

**Found by** an independent tester (a model), with `body_check_runs_domain_as_superuser.py`.

**Symptom.** A role's `ALTER TABLE` of its own table ran its function as the bootstrap superuser.

**Cause.** `StandardBodies.checkChanges` bound each affected body as that role, and a literal of an array of a domain runs the domain's
checks when it is bound.

**Fix.** Definitions are bound in `ExecutionContext.forBindingOnly`, which skips domain checks and in which no routine can start. The
literals of a body are stored text when it runs, too.

**Cost.** None.

**Test.** `CodeRoleTest.checkingAndPrintingADefinitionRunNoCode`.
