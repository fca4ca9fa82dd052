# A replay failed after a statement whose access log did not hold

Status: fixed

**Found by** an independent tester (a model), with `validated_statement_fails_replay.py`. The [lock digests](replay-digest-omits-locks.md) caused it, and it was never released.

**Symptom.** After a failover, `COMMIT` got 40001 ("lost its locks") although no other transaction had run. An example is a READ COMMITTED update of a row, followed by
the insertion of a row that refers to it.

**Cause.** After a failed validation, the coordinator executes the statement in the same attempt. The digest then had the locks of both, and a replay only executes.
A successful validation also counted the lock of a key that the statement itself had written, since an access log has its writes last.

**Fix.** A failed validation clears the digests, and the lock of a written key is left out of them.

**Cost.** None.

**Test.** `UncontendedReplayTest`, which replays each pair of 21 statements on five routes. Two routes failed without the fix.
