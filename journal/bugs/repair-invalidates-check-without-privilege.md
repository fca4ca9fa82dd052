# A check counted as violated if its owner could not call its function

Status: fixed

**Found by** an independent tester (a model), as a lead.

**Symptom.** After `REVOKE EXECUTE`, `quorate verify` reported violating rows, and a migration made the check `NOT VALID`.

**Cause.** Any error of the evaluation counted as a violation.

**Fix.** 42501 does not.

**Cost.** Such a check is not verified.

**Test.** `Version5ResultsTest.checkThatItsOwnerCannotEvaluateStaysValid`.
