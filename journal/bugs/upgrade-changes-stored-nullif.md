# An upgrade changed stored definitions with `NULLIF` of a domain

Status: fixed

**Found by** an independent tester (a model), with `upgrade_changes_stored_nullif.py`.

**Symptom.** After an upgrade from 8459effd, a view with `ARRAY[NULLIF(address, '')]` got 23502. An index on `f(NULLIF(address, ''))` could
fail too, or call another overload than the one that computed its keys.

**Cause.** c105bede gave `NULLIF` the base type, and stored texts are bound again.

**Fix.** It keeps the domain in views, table definitions, SQL-standard bodies and `IMMUTABLE` routines (`Scope.keepsOperandDomain`). A statement
that binds such a call checks every assignment to a domain, so a view's null cannot be stored that way.

**Rejected.** A migration that adds a cast to the domain: the cast would refuse the null.

**Cost.** New definitions have that type too. As in 8459effd, their null can still pass as an array's element or a routine's result.
The string body of a routine that is not `IMMUTABLE` gets PostgreSQL's type, so it can call another overload after the upgrade.

**Test.** `Version5ResultsTest`, and `DomainValueTest`'s `nullIfOfViewIsCheckedByAssignment`, `nullIfMatchesItsIndex`.
