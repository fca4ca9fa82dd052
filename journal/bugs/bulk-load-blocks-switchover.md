# A bulk load and a switchover wait for each other

Status: open

**Found by** a developer (a model), who reproduced a lead on SQL servers in one process.

**Symptom.** A bulk load that an open transaction starts during a switchover's drain waits until that attempt times out, for up to 2 s. If it was the last attempt, the switchover gives up and changes nothing.

**Cause.** `BulkWriter` runs side transactions. `Coordinator.admit` makes them wait like a client's new transaction, while the drain waits for their parent.

**Why it stays open.** No fix has been tried, for lack of time. One would admit a side transaction whose parent is admitted, and must keep a drain from completing between the two.

**Test.** `DrainTest.openTransactionCanStartABulkLoad` is expected to fail. It passes without the drain.
