# Printing a body ran its owner's function as the reader

Status: fixed

**Found by** an independent tester (a model), with `printed_body_runs_domain_as_reader.py`.

**Symptom.** `pg_dump` and `\df+` ran a role's function as the superuser.

**Cause.** `StandardBodyPrinter` bound the body in the reader's context, which checks the domains of literals.

**Fix.** All printers of definitions use `ExecutionContext.forBindingOnly`.

**Failed attempts.** The first version lost the warning about a view that no longer binds, since a derived context keeps its own notices.
`MigrationTest` found that.

**Cost.** None.

**Test.** `CodeRoleTest.checkingAndPrintingADefinitionRunNoCode`.
