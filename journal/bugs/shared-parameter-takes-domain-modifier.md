# A parameter that was assigned to a domain was rounded for its other uses too

Status: fixed

**Found by** an independent tester (a model), with `shared_parameter_takes_domain_modifier.py`.

**Symptom.** `INSERT INTO payment (rounded, exact) VALUES ($1, $1)` stored 1.56 for 1.555 in the plain `numeric` column.

**Cause.** Since c105bede the first assignment gives the parameter the domain, whose input applies the modifier.

**Fix.** `DomainParameters` finds a parameter that an assignment gave a domain with a modifier, and that has any use but a cast to that
domain. The statement is then bound again with the base type for it, as in 8459effd.

**Rejected.** PostgreSQL's 42P08 would break statements that work on 8459effd. The base type for every repeated parameter would read '30'
as seconds in an upsert of a domain over `interval day`.

**Cost.** Such a statement is planned twice.

**Test.** `DomainValueTest.sharedParameterIsRoundedOnlyForItsDomain`, `parameterThatIsAssignedTwiceToOneDomainHasThatDomain`.
