# A printed `NULLIF` of a domain selected another overload

Status: fixed

**Found by** an independent tester (a model): `dump_after_raise_refuses_own_rows.py`.

**Symptom.** A restored check refused its rows.

**Cause.** `ExplicitForm` cast the first operand to its base type, as PostgreSQL prints it, but [in a definition](definition-keeps-operand-domain.md) the result has
that operand's domain. Undoing version 5's change of that type did not suffice.

**Fix.** That operand is printed without the cast, as in 8459effd.

**Cost.** The text differs from PostgreSQL's by that cast.

**Test.** `Version5ResultsTest.restoredCheckAcceptsItsRows`.
