# quorate verify failed a table with a check on the text of a float

Status: fixed

**Found by** an independent tester (a model), by reading.

**Symptom.** Rows that were written with `extra_float_digits = 0` were reported as violating `CHECK (length(rate::text) < 10)`.

**Cause.** The cast counts as immutable, as in PostgreSQL, but a check runs with the settings of its writer.

**Fix.** The verifier omits such a check, as it omits one that is not immutable. It shares that rule with the planner.

**Cost.** Such a check is not verified, nor marked NOT VALID by a migration.

**Test.** `MigrationTest.checkOfAFloatsTextIsNotVerifiedWithOtherSettings`.
