# A parameter that was cast to a domain was truncated

Status: fixed

**Found by** an independent tester (a model), with `inferred_domain_parameter_changes_value.sql`.

**Symptom.** `$1::currency_code` stored 'USD' for 'USDT', and '30' for a domain over `interval day` became zero.

**Cause.** The parameter was inferred as the base type without its modifier, and then cast explicitly.

**Fix.** From cluster version 5, it is inferred and described as the domain, as in PostgreSQL, so the domain's input reads it.
`BoundTimeZone` now looks up user-defined types, which also gives a composite parameter the zone of its Bind.

**Rejected.** An assignment cast for inferred parameters only: a statement is prepared again with its described types, which makes
them declared.

**Cost.** Clients see the domain's OID. A `CHECK` runs at input and again at the assignment. A parameter of a domain that is not
committed yet has the time zone of Execute, if that changed after Bind.

**Test.** `DomainValueTest.parameterIsAssignedToItsType`, `parameterHasTimeZoneOfBind`.
