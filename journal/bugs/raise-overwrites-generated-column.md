# The raise to version 5 overwrote a generated value that it does not change

Status: fixed

**Found by** an independent tester (a model): `upgrade_overwrites_unaffected_generated_column.py`.

**Symptom.** A value that an immutable function had computed in its writer's time zone changed, and a foreign key set its referrer
to null.

**Cause.** The body's text made the column a candidate, and the repair rewrote each row that differed for any reason.

**Fix.** A column that calls a user's function keeps its values, as in PostgreSQL and in every other raise. Comparing both
versions' results would be exact, but a routine's statements are bound and cached for the stored version only.

**Cost.** A column whose function does change keeps its earlier values until they are updated. `quorate verify` reports it.
`raiseRepairsOnlyChangedResults` had required the rewrite.

**Test.** `Version5ResultsTest.generatedColumnKeepsTheResultOfItsWritersTimeZone`.
