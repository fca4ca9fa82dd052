# A parameter of `EXECUTE ... USING` lost its domain

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** It had the base type.

**Cause.** The statement cache was given the base type's OID.

**Fix.** It gets the declared one.

**Failed attempts.** None.

**Cost.** None.

**Test.** `ScriptTest` with `custom-plans.sql`.
