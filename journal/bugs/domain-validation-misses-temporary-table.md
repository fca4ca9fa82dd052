# A domain's new constraint skipped other sessions' temporary tables

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `ALTER DOMAIN` succeeded although such a table had values that violate it.

**Cause.** No session can read another's temporary tables.

**Fix.** Validation gets 55006 while another session's temporary table uses the domain.

**Cost.** Such a change waits for that table to be dropped, or uses `NOT VALID`.

**Test.** `DefinitionMeaningTest.domainIsNotValidatedPastATemporaryTableOfAnotherSession`.
