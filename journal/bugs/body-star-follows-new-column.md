# The star of a `BEGIN ATOMIC` body followed new columns

Status: fixed

**Found by** a developer (a model); the manual listed it.

**Symptom.** After `ADD COLUMN`, `to_json` of a subquery's row had another key, and `DISTINCT *` counted other rows than in PostgreSQL.

**Cause.** A final star was expanded only if a new column would shift another value.

**Fix.** `MeaningCheck` writes the old columns for every star that has grown, also for `TABLE`. It keeps the star if the body is then invalid, as
with `RETURNS SETOF` that table, where PostgreSQL fails each call. A final `(row).*` cannot be expanded, and still follows.

**Cost.** The body then names those columns, so renaming one gets 2BP01.

**Test.** `DefinitionMeaningTest.addedColumnShiftsNoValueOfABody`, to which the case of `TABLE` moved from the test of the refusal.
