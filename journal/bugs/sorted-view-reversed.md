# A correlated subquery got the rows of a sorted view in reverse order

Status: fixed

**Found by** an independent tester (a model), with `sorted_view_reversed.sql`.

**Symptom**: `LIMIT 1` gave the oldest event instead of the newest.

**Cause**: The hash table that replaces repeated scans returned the entries of a key from the newest.

**Fix**: Both the heap and the file part link their chains in insertion order when the build ends.

**Cost**: One more pass over a hash table that has duplicate keys; not measured.

**Test**: `ScriptTest` with `held-rows.sql`, and `DifferentialIT.evaluationMatchesPostgres`.
