# A schema change stored rows whose domain check it had skipped

Status: open

**Found by** an independent tester (a model), with `skipped_domain_check_stores_rows.py`. No release had this bug.

**Symptom.** With `check_function_bodies = off`, a superuser's `CREATE TABLE AS SELECT '{9}'::code[]` or `ADD COLUMN ... DEFAULT '{9}'` stored values that violate the domain, if the domain's owner lacked a privilege for its check. PostgreSQL gives 23514.

**Cause.** [The fix for restores](restore-denies-domain-check.md) accepted each literal whose check got 42501, also if the statement stored it in rows.

**Fix.** Partial. `CREATE TABLE AS` and `CREATE MATERIALIZED VIEW` with data, `ADD COLUMN` and `ALTER COLUMN TYPE` no longer skip the check. A dump has none of them.
A default or a view still accepts such a literal, and a later statement can store it, since a stored literal is not checked again. At that point the statement cannot be told from a dump's.

**Rejected.** Undoing that fix, which fails the restore of valid databases. Running the check as the superuser, which [lets a source's role become one](migrate-runs-source-function-as-superuser.md).

**Cost.** In that state, those four statements get 42501 for a valid literal too.

**Test.** `RestoredDomainCheckTest.storedRowIsAlwaysChecked`, of which eight cases fail without the fix. `invalidDefaultIsNotStored` is expected to fail.
