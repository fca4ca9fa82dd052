# The raise to version 5 overwrote a generated value that it does not change

Status: fixed

**Found by** an independent tester (a model): `upgrade_overwrites_unaffected_generated_column.py`.

**Symptom.** A value that an immutable function had computed in its writer's time zone changed, and a foreign key set its referrer
to null.

**Cause.** The body's text made the column a candidate, and the repair rewrote each row that differed for any reason.

**Fix.** A first attempt skipped the columns that call a user's function. That left the changed ones stale, and still rewrote a widened column with `NULLIF`
of a domain. No column is rewritten any more.
The raise now [keeps the earlier rules of the routines that stored expressions can reach](../cluster-version-5.md#the-raise).

**Cost.** Those routines keep the results of version 4 until they are replaced or their mark is reset.

**Test.** `Version5ResultsTest.generatedColumnKeepsTheResultOfItsWritersTimeZone` and `widenedGeneratedColumnKeepsItsValue`.
