# A comparison with a domain over an array rounded and checked its other operand

Status: fixed

**Found by** an independent tester (a model), with `comparison_infers_array_domain.py`.

**Symptom.** `DELETE ... WHERE sizes = $1` with '{1.54}' removed the row with '{1.5}', and `tags <> $1` got 23514 for '{}'.

**Cause.** `OperatorBinder` took such a domain for a vector type, and cast the untyped operand to it. That affected only literals until
c105bede inferred parameters as domains.

**Fix.** The operand gets the base type without its modifier.

**Cost.** A literal in a definition is still cast to the domain, because stored index keys and generated values have that result.

**Test.** `DomainValueTest.comparandOfArrayDomainHasBaseType`.
