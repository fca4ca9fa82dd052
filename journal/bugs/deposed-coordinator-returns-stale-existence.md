# A deposed coordinator reported a deleted row in `RETURNING`

Status: open

**Found by** an independent tester (a model), with `deposed_coordinator_returns_stale_existence.py`. 8459effd has it too.

**Symptom.** In an open READ COMMITTED transaction on a coordinator that had been paused and replaced, `UPDATE ... RETURNING EXISTS (SELECT FROM permit WHERE id = 1)` was true after the deletion had been acknowledged. The commit then got 40001, so nothing wrong was stored.

**Cause.** A write by key that reveals no column reuses an earlier statement's quorum round. A lookup that only tests existence reveals no column.

**Fix.** Partial. `ReplyBarrier` reuses the round only if the statement has locked each key that it looked up, before its next lookup.
It remains if the subquery locks its row, since the transaction cannot tell that from a foreign key's check.

**Rejected.** Requiring that every key is written, which would cost each insertion with a foreign key a round. Marking the plans that have a subquery would close the rest, and was not tried.

**Cost.** One quorum round for such a write, and a comparison of keys for each lookup. Not measured. The tests count no new round for plain writes by key, or for a foreign key's check.

**Test.** `ReadCommittedConfirmationTest.writeThatShowsWhetherAnotherRowExistsHasItsOwnRound`. `writeThatShowsWhetherALockedRowExistsHasItsOwnRound` is expected to fail.
