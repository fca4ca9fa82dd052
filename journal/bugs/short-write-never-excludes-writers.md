# A short whole-table write never committed beside inserts

Status: fixed

**Found by** an independent tester (a model), with `short_write_never_excludes_writers.py`.

**Symptom.** An autocommit `UPDATE` of 50 busy rows got 40001 after 20 attempts on a distant follower.

**Cause.** Only a statement on a worker obeyed the request to lock its table.

**Fix.** A plan that scans moves to a worker for the lock. A write by key takes none.

**Cost.** The table's other writers wait for that attempt.

**Test.** `WholeTableWriteTest.shortWriteLocksOnlyTheTablesThatItScans`.
