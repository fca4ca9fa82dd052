# An index's enum type was resolved with the reader's search path

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** `pg_dump`, whose path is empty, could not read a table whose index casts to an enum.

**Cause.** The planner bound the index's literals as stored text, but its type names with the statement's resolver.

**Fix.** It uses the stored resolver. The stored text was right, so nothing is migrated.

**Test.** `reader-settings.sql`, which also covers defaults, checks, generated columns and views.
