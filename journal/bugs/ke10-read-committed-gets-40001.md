# READ COMMITTED can get 40001 with no failover

Status: open

**Found by** an independent reviewer (a model), from the docs: KE10.

**Symptom.** A statement that has called `setval`, taken a session-level advisory lock or streamed, and then waits for a
row whose primary key changes, gets 40001. The first was reproduced.

**Cause.** Such a change is handled by running the statement again, which these cannot.

**Fix.** None was built. Following the row needs its new key in the version chain and a recheck of the whole plan for
one row. Dropping the limit of eight reruns would bring back the livelock of [read-committed](../read-committed.md). The
error is safe: nothing has committed.

**Cost.** None.

**Test.** `ReadCommittedRerunTest.statementThatHasCalledSetvalUpdatesTheMovedRow`, which is expected to fail.
