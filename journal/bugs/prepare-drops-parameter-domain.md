# `PREPARE` dropped the domain of a parameter

Status: fixed

**Found by** an independent tester (a model), with `prepare_drops_parameter_domain.sql`.

**Symptom.** A parameter declared as a positive amount accepted -50 and null, and was not rounded.

**Cause.** The types came from the result columns of `SELECT NULL::type`, and descriptions had the base type.

**Fix.** They come from the parameters of `SELECT $1::type`, and a description has the declared OID.

**Cost.** It needs cluster version 5.

**Test.** `DomainValueTest.parameterIsAssignedToItsType`.
