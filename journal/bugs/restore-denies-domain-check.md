# A restore got 42501 from a domain's check

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** `quorate migrate` and `pg_dump | psql` could not create a table whose default had an array literal of a non-superuser's domain, if the domain's check used a schema by a grant.

**Cause.** [That check runs as the domain's owner](migrate-runs-source-function-as-superuser.md) during a restore, and a dump has its grants last.

**Fix.** In that mode, a 42501 from the check of a literal or a partition bound undoes the check's effects, and the value is accepted. Any other result counts as before, and the rows of a table are always checked.

**Rejected.** Skipping each such check, which would accept invalid literals that can be detected.

**Cost.** A superuser with `check_function_bodies = off` can define an invalid literal, if the domain's owner lacks a privilege for its check.

**Test.** `RestoredDomainCheckTest`.
