# A long scan of an index on a user's function got 53200

Status: fixed

**Found by** an independent tester (a model), with `function_index_scan_exhausts_budget.py`.

**Symptom.** An ordered scan of 400,000 rows with 1,000-byte keys took the whole client budget. It came with the fix of
[stale entries](label-rename-leaves-index-entries.md).

**Cause.** `SeenRows` kept every scanned locator on the heap, also those of rows that the filter rejected.

**Fix.** It gets only rows that pass the filter. Beyond `work_mem`, `FileKeySet` holds 127 bits of each locator's SHA-256 digest in a mapped temporary file.

**Failed attempts.** None was built. Returning a row only at the entry that its key now computes to would run the owner's functions for a query that does not call
them, and still needs a set for rows that have no such entry.

**Cost.** 32 to 64 bytes of a temporary file for each row beyond `work_mem`. The filter runs once more for a row's stale entry.

**Test.** `RoutineIndexSpillTest`.
