# A function beside `txid_current()` read at a new snapshot

Status: fixed

**Found by** an independent tester (a model), with `forwarded_query_leaves_snapshot.py`.

**Symptom.** In a READ ONLY transaction, three successive counts were 1, 2 and 1.

**Cause.** That of [the stale reader's write](stale-reader-commits-function-write.md): the query named no table, so the coordinator ran it.

**Fix.** The same.

**Cost.** The same.

**Test.** `HiddenRoutineTest.routineReadsTheSnapshot`.
