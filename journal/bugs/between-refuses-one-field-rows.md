# BETWEEN refused rows of one composite field

Status: fixed

**Found by** an independent tester (a model): `between_of_one_field_rows_fails.sql`.

**Symptom.** `ROW(p) BETWEEN ROW(p) AND ROW(p)` got 42804 for a composite `p`.

**Cause.** The [fix for a composite operand](between-refuses-composite-operand.md) took the one field of a row constructor for such an operand.

**Fix.** A row constructor is compared by its fields.

**Cost.** None.

**Test.** `SessionValueTest`, beside the case of a composite operand.
