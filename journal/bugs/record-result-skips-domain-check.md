# A function's record skipped the checks of its domains

Status: fixed

**Found by** an independent tester (a model), with `record_result_skips_domain_check.sql`.

**Symptom.** `ROW(-1.234)` was accepted for an output of a positive domain, and stored.

**Cause.** `SqlResult.relabelRow` ignored domains and modifiers.

**Fix.** A field must already have the expected domain (42804), and gets the expected modifier.

**Cost.** A copy of the row's fields.

**Test.** `DomainValueTest.recordResultNeedsDomainAndGetsModifier`.
