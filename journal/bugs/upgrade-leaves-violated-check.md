# After an upgrade, rows violated a check that was marked valid

Status: fixed

**Found by** an independent tester (a model), with `upgrade_leaves_violated_check.py`.

**Symptom.** `verify` passed, and a dump restored the table empty.

**Cause.** The migration covered indexes and generated columns, but not checks, which use the same changed functions.

**Fix.** The migration evaluates the immutable checks of each table that has one with a possibly changed result. It marks a
violated one `NOT VALID`, and logs that, so a dump adds it after the rows. `quorate verify` reports any valid immutable check that
a row violates.

**Cost.** One more scan of such tables after an upgrade, and of each table with checks in `verify`. Not measured.

**Test.** `MigrationTest.checkThatRowsNoLongerSatisfyIsReportedAndBecomesNotValid`.
