# The raise to version 5 missed a collation within a function's body

Status: fixed

**Found by** an independent tester (a model): `upgrade_misses_index_with_collation_in_body.py`.

**Symptom.** An index missed all its rows, and accepted duplicates.

**Cause.** The raise looked for a few spellings of a collation or a domain, and missed a call with a comment before its
parenthesis.

**Fix.** Any nested or recursive call, and any parameter's default, now counts if a body has a collated operation. Any `NULLIF`
counts if the database has a domain. Marking every index on a function was rejected, since the repair cannot know its writers'
search path.

**Cost.** More unchanged indexes are verified.

**Test.** `Version5ResultsTest.raiseRepairsOnlyChangedResults`.
