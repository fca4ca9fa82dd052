# An index on a user's function yielded deleted and non-matching rows

Status: fixed

**Found by** an independent tester (a model), with `label_rename_leaves_index_entries.py`.

**Symptom.** After `RENAME VALUE`, a count included deleted rows, and `DELETE` removed a row that did not match. An `IMMUTABLE` function
that reads a table or a setting did the same.

**Cause.** An entry is deleted by computing its key again, and scans trusted every entry.

**Fix.** Such an entry only locates a candidate, and `RoutineIndexes` rebuilds the index after a change of a type that its functions can
handle. See [indexes on functions](../indexes-on-functions.md).

**Cost.** No index-only scan, and one call of the function for each row.

**Test.** `RoutineIndexTest`.
