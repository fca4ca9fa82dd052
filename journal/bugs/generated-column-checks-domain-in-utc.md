# The domain of a generated column was checked in UTC

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A check that reads the hour admitted and refused other rows than PostgreSQL.

**Cause.** The check was part of the generation expression, which runs with fixed settings.

**Fix.** `RowRules` computes the base value, and checks the domain with the session's settings. The rewrite of `ALTER TABLE` was
not changed.

**Cost.** None measured.

**Test.** `DomainValueTest.domainOfGeneratedColumnIsCheckedInSessionZone`.
