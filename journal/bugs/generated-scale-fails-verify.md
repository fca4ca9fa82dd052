# verify reports a generated column after its scale is raised

Status: refuted

**Found by** an independent tester (a model): `generated_type_change_fails_verify.py`.

**Symptom.** `quorate verify` exits with 1 after `ALTER COLUMN ... TYPE numeric(14, 4)`.

**Cause.** The change converts the rounded values, as PostgreSQL 15 does. They do differ from the expression, so the report is
true.

**Fix.** None. Recomputing would store other values than PostgreSQL. docs/operations.md gives the `UPDATE` that ends the report.

**Cost.** None.

**Test.** None.
