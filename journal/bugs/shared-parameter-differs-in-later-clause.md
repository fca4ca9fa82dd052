# A parameter that was assigned to a domain was not rounded in a later clause

Status: fixed

**Found by** an independent tester (a model), with `shared_domain_parameter_differs.py`.

**Symptom.** With a `numeric(8,2)` domain and `$1 = 1.005`, an upsert's `WHERE amount <> $1` updated a row that has 1.01. PostgreSQL skips it.

**Cause.** [The earlier fix](shared-parameter-takes-domain-modifier.md) gave the base type to a parameter with any other use. PostgreSQL fixes
the type at the first clause that it analyzes.

**Fix.** `DomainParameters` counts only the uses up to the end of the assignment's clause. For an `UPDATE` that is the whole statement,
whose `SET` list PostgreSQL analyzes last.

**Cost.** None.

**Test.** `DomainValueTest.parameterIsRoundedInClausesAfterItsAssignment`, whose cases were also run on PostgreSQL 18.
