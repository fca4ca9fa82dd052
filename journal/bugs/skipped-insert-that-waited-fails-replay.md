# An insertion that had waited and skipped its row got 40001 in a failover

Status: fixed

**Found by** an independent tester (a model), with `skipped_insert_that_waited_fails_replay.py`. It was a regression from 04d644ad.

**Symptom.** A READ COMMITTED `ON CONFLICT DO NOTHING` waited for the writer of the existing row. After a failover, `COMMIT` got 40001 although no other session was active.

**Cause.** The statement's lock digest had locks that a replay, which does not wait, never takes: the `SHARE` of the wait, and the discarded lock of an existing key in `lockIfAbsent`.
With several arbiters, it also went on to lock the other keys of a row that it then skipped.

**Fix.** Neither lock is recorded, and an arbiter's key is read again after a wait. The first attempt omitted only the `SHARE`, and the script still failed.

**Cost.** None.

**Test.** `SkippedInsertReplayTest`.
