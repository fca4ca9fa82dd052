# A READ COMMITTED statement ran again for a row that had moved

Status: open

**Found by** an independent reviewer (a model), from the docs: KW12.

**Symptom.** A statement took a new snapshot, and so also changed later rows, if a row that it locks had moved to another partition, where PostgreSQL gives 40001, or had got another
key in a spilled commit or beyond the history limit, where PostgreSQL follows it. A lookup by primary key skipped a row that had left its partition, with no error.

**Cause.** Only a version had a row's new key. [`MoveLog`](history-limit-misses-moved-row.md) had the hashes of the old keys, which sufficed only to start again.

**Fix.** `MoveLog` has both keys and the position of each move, and a rollback to a savepoint removes it. `LaterVersions` takes
the earlier of a key's next removals in its versions and in that log. A move into a key shows that the row which had it was deleted, so two rows never lead to one.

The log keeps 4 MB, about 40,000 moves. If it lacks one of the table, the statement still runs again. A 40001 there was rejected: `spilled_key_reuse_loses_update.py` with more rows would
then fail, where the rerun gives PostgreSQL's result. The rerun's result is always that of the same statement sent later. An unbounded log would have to outlive the commit's spill files.

bcaf8545 also gave PostgreSQL's 40001 for a move to another partition. That was undone: the manual promises the rerun, and a recorded load got 157 such errors.

**Cost.** Up to 4 MB on the coordinator, about 5 MB more once a statement has searched the log, and 4 MB in a transaction that moves rows. The log had 3 MB. All are estimates.

**Test.** `MovedRowTest`, `PrunedHistoryTest`, whose expected rows were those of a rerun and are now PostgreSQL's, and the spilled variant of `LockWaitVariantsTest`, which now includes moves.
`MovedRowTest.updateSkipsANewRowAfterMoreMovesThanAreRecorded` is expected to fail.
