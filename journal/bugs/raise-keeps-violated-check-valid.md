# The raise to version 5 left a violated check valid

Status: fixed

**Found by** a developer (a model), when a test of a suspected false report passed without its fix, and an independent tester (a model):
`upgrade_leaves_violated_check_valid.py`.

**Symptom.** A check called a function whose result changes with its argument's collation. Rows violated it after the raise, and it
stayed valid, so a dump would have had it before those rows.

**Cause.** The repair skipped every check that calls a user's function, which can depend on its writer's settings.

**Fix.** It evaluates such a check if the function is declared immutable and the raise changes its result. An owner who lacks `EXECUTE`
proves no violation. The wrong guess was that this error had already made checks `NOT VALID`.

**Cost.** One scan of such a table. Such a check of a domain becomes `NOT VALID` without a scan, so also if no value violates it.

**Test.** `Version5ResultsTest.checkThatRowsNowViolateBecomesNotValid`, `checkThatItsOwnerCannotEvaluateStaysValid`,
`affectedCheckOfADomainBecomesNotValid`.
