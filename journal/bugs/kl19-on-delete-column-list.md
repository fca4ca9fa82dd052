# `ON DELETE SET NULL (column)` was refused

Status: fixed

**Found by** an independent tester (a model): KL19.

**Symptom.** It got 0A000, although docs/compatibility.md lists foreign keys with every action.

**Cause.** The parser refused the list, and the catalog could not store it.

**Fix.** A foreign key stores the list for `SET NULL` and `SET DEFAULT`. The action, `pg_get_constraintdef` and `confdelsetcols`
use it.

**Cost.** A table's record has a new field if a key has a list, so the list needs cluster version 3. Other records are unchanged.

**Test.** `OnDeleteColumnsTest`.
