# An update skipped the check of a composite column

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After `ADD ATTRIBUTE`, an update of another column stored a row that violates `CHECK (amount IS NOT NULL)`. PostgreSQL gives 23514.

**Cause.** `RowRules` omits an immutable check whose columns are unchanged.

**Fix.** It keeps one that reads a composite value.

**Cost.** Such an update reads that column.

**Test.** `SessionValueTest.updateRepeatsTheCheckOfACompositeColumn`.
