# MERGE got 21000 for a deleted row whose key another target had taken

Status: fixed

**Found by** an independent tester (a model): `merge_reused_key_gets_21000.py`.

**Symptom.** A READ COMMITTED `MERGE` waited for a transaction that deleted one target and moved another to its key, and then got
21000. It was a regression from the [full recheck](kb4-read-committed-reruns.md).

**Cause.** `lockRow` tested whether the statement had written the key before it noticed that the row was deleted.

**Fix.** A key that the statement has written is first tested for a committed deletion of the snapshot's row.

**Cost.** One more lookup in the row table for each row that READ COMMITTED locks. Not measured.

**Test.** `FullRecheckTest.mergeSkipsADeletedRowWhoseKeyAnotherTargetTook`.
