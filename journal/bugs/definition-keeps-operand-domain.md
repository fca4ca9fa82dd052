# A definition kept an operand's domain where PostgreSQL has the base type

Status: fixed

**Found by** a developer (a model), as the cost of [two](upgrade-changes-stored-nullif.md) earlier [fixes](comparison-infers-array-domain.md).

**Symptom.** In views, table definitions and immutable routines, the null of `NULLIF` passed as an element of a `NOT NULL` domain. `sizes =
'{1.54}'` matched `{1.5}`.

**Cause.** Stored keys and values had those results, so definitions kept the earlier rules.

**Fix.** `Scope.keepsOperandDomain` is false from cluster version 5, whose raise [keeps the stored results](../cluster-version-5.md#the-raise).
An earlier view declares an array of the domain where its query now gives one of the base type, so `coerceToView` omits that cast instead of
migrating the view.

**Cost.** An earlier definition that passes such a null to a parameter of a `NOT NULL` domain now gets 23502. PostgreSQL does too, unless it
would have chosen an overload for the base type.

**Test.** `DomainValueTest.nullIfInDefinitionHasBaseType`, `comparandOfArrayDomainInViewHasBaseType` and `Version5ResultsTest`.
`nullIfInDefinitionKeepsOverloadOfEarlierReleases` expected the old rule; it now expects PostgreSQL's under another name, and
`Version5ResultsTest` has the old one at version 4.
