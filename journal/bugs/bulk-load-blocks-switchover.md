# A bulk load and a switchover waited for each other

Status: fixed

**Found by** a developer (a model), who reproduced a lead on SQL servers in one process.

**Symptom.** A bulk load that an open transaction started during a switchover's drain waited until that attempt timed out, for up to 2 s. If it was the last attempt, the switchover gave up and changed nothing.

**Cause.** `BulkWriter` runs side transactions, as do session-level advisory locks. `Coordinator.admit` made them wait like a client's new transaction, while the drain waited for their parent.

**Fix.** `SideTransactions` names the parent, and `Coordinator.admit` admits a side transaction whose parent is open. The parent is in a statement meanwhile, so the drain cannot complete between the two.

**Cost.** None.

**Test.** `DrainTest`. Its transaction now reveals its ID, since a buffered `INSERT` alone opens nothing on the coordinator, and a new transaction must wait. It also checks that the
drain ends only with the commit. Its timeout is 30 s in place of 2 s, for busy machines: the drain is never resumed, so the bug exceeds any timeout.
`bulkLoadAfterABufferedWriteCompletesOnceTheDrainEnds` covers the buffered write: its load waits like a new transaction, and then commits.
