# A function that ran again stored a sequence value from before its lock wait

Status: fixed

**Found by** an independent tester (a model), with `rerun_reuses_value_behind_row_lock.py`.

**Symptom.** An upsert's `UPDATE` got the value that its discarded `INSERT` had drawn, so version 2 replaced 3.

**Cause.** That of [the rerun with another first row](rerun-gives-row-an-older-sequence-value.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `RerunValueOrderTest.updateDoesNotGetTheValueOfADiscardedInsertion`.
