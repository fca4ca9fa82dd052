# A variadic transition function with a domain parameter was not found

Status: fixed

**Found by** an independent tester (a model), with `variadic_transition_function_rejects_domain.py`.

**Symptom.** `CREATE AGGREGATE` got 42883 if another parameter was a domain, or `text` for `varchar`.

**Cause.** A regression of 85598610, which compared base types only.

**Fix.** The comparison accepts those too.

**Cost.** None.

**Test.** `RowTypeKnownIssuesTest.variadicTransitionFunctionCanTakeADomainOrTextForVarchar`.
