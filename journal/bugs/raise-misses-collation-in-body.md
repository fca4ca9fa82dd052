# The raise to version 5 missed a collation within a function's body

Status: fixed

**Found by** an independent tester (a model): `upgrade_misses_index_with_collation_in_body.py`.

**Symptom.** An index missed all its rows, and accepted duplicates.

**Cause.** The raise looked for a few spellings of a collation or a domain, and missed a call with a comment before its
parenthesis.

**Fix.** A first attempt widened the guesses, and still missed dynamic SQL and views. Repairing every index on a function was rejected, since the repair
cannot know its writers' search path.
The raise now [keeps the earlier rules of the routines that stored expressions can reach](../cluster-version-5.md#the-raise).

**Cost.** Those routines keep the results of version 4 until they are replaced or their mark is reset.

**Test.** `Version5ResultsTest.indexFindsItsRows`.
