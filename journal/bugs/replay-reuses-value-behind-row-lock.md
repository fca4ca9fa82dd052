# The coordinator gave an update the sequence value that a local run drew for an insertion

Status: fixed

**Found by** an independent tester (a model), with `replay_reuses_value_behind_row_lock.py`.

**Symptom.** Version 2 replaced version 3, in an upsert function. `MERGE` has the same two branches.

**Cause.** The local run had locked no stored row, so its values were final. The coordinator's execution took the other branch, behind a
lock.

**Fix.** If an execution with supplied sequence or clock values has locked a stored row, `Replayer` undoes it and executes it with new
values.

**Other attempts.** Making the values of every routine provisional was rejected: each call without an access log would leave a gap.

**Cost.** One more execution and a gap, only after such a race.

**Test.** `RerunValueOrderTest.updateDoesNotGetTheValueOfADiscardedInsertion`.
