# An aggregate's state could skip the check of its domain

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A transition function of the base type was accepted for a domain as `STYPE`.

**Cause.** `AggregateCreation` compared the types without their domains.

**Fix.** It gives 42804, as PostgreSQL does. The inverse function and a strict function's first input follow the same rule.

**Cost.** An existing aggregate stays as it is, and its dump no longer restores into Quorate either.

**Test.** `DomainValueTest.aggregateStateNeedsFunctionOfItsDomain`.
