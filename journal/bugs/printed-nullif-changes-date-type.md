# A dump changed the type of `NULLIF` over dates

Status: fixed

**Found by** an independent tester (a model), with `printed_nullif_changes_date_type.sql`.

**Symptom.** The restored view returned `timestamptz` instead of `date`.

**Cause.** `ExplicitForm` printed the cast that only the comparison uses.

**Fix.** It treats the operands as those of `=`.

**Cost.** None.

**Test.** `DomainValueTest.printedNullIfKeepsItsType`.
