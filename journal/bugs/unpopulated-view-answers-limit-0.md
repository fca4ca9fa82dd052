# A materialized view without data answered LIMIT 0

Status: fixed

**Found by** the comparison of [leads](../leads/routines.md) with PostgreSQL.

**Symptom.** A statement that never started the scan, under `LIMIT 0` or beside an empty side of a join, succeeded where PostgreSQL gives 55000.

**Cause.** Only the start of the scan raised the error.

**Fix.** A statement whose plan has the scan fails as it starts. PostgreSQL plans no scan that a constant excludes, and tools probe with `WHERE 1 = 0`.
Under a constant condition, whatever its value, the error therefore still waits for the scan. The first attempt omitted that rule for `CASE`, and the second for `AND` and `OR` with a parameter, which an independent tester (a model) found.
A removable `LEFT JOIN` or an excluded `UNION` branch gives 55000 here, and not in PostgreSQL.

**Cost.** None for other statements.

**Test.** `materialized-views.sql`.
