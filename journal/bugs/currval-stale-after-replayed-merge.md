# currval was stale after a MERGE inserted only in its replay

Status: fixed

**Found by** an independent tester (a model), with `currval_stale_after_replayed_merge.py`.

**Symptom.** `currval` was the key of an older row. In the opposite race it was the key of no row.

**Cause.** A replay compared only replies, and `MERGE 1` does not show which clause ran.

**Fix.** `Replayer.compareExecutions` also requires the same number of draws, and otherwise the transaction gets 40001.
Keeping the new values was rejected: the opposite race would need the value from before the statement, which the
coordinator lacks. The first attempt required the same sequences, which failed an INSERT that is replayed after
`TRUNCATE ... RESTART IDENTITY`; that replay now updates `currval`.

**Cost.** That race gives 40001.

**Test.** `SequenceOrderTest.replayThatDrawsOtherValuesThanItsStatementFails` and
`currvalFollowsARedrawFromARestartedSequence`.
