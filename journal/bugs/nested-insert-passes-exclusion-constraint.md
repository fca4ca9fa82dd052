# A deferrable exclusion constraint admitted overlapping rows

Status: fixed

**Found by** an independent tester (a model), with `10-rows/nested_insert_passes_exclusion_constraint.sql`.

**Symptom.** A trigger replaced a new row by another, and both lay within an existing range.

**Cause.** A check ends at the first preceding range, and relies on that row's own check. That check did nothing if the row was deleted
first.

**Fix.** The check of a deleted row checks the row that follows it, so adjacent ranges are always compared.

**Failed attempts.** Scanning past all of the transaction's own rows was rejected, since a load would take quadratic time.

**Cost.** One more scan for each such row.

**Test.** `ScriptTest` with `nested-exclusion.sql`, recorded from PostgreSQL 15.
