# An exclusion constraint accepted conflicts while its index awaited a repair

Status: fixed

**Found by** a developer (a model), from a lead on `IndexRepair`.

**Symptom.** After a raise that changed a key's expression, a conflicting row was accepted until the repair. Rows that conflicted
only under the new results were never reported, and hid later conflicts.

**Cause.** The check trusted the entries, and the repair compared only entries with rows.

**Fix.** The check scans the table while the index is not trusted. The repair then checks every row, and marks the index as
defective if two conflict.

**Cost.** Each write scans the table until the repair ends, or until `REINDEX` for a defective index.

**Test.** `Version5ResultsTest.exclusionConstraintHoldsBeforeAndAfterItsRepair`,
`exclusionConstraintThatRowsNowViolateIsReportedAndEnforced`.
