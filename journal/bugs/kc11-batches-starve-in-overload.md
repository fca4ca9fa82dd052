# No batch committed in an overload

Status: fixed

**Found by** the developers (models), as KC11.

**Symptom.** At over three times the capacity, no 5,000-row update committed in 12 s.

**Cause.** Every connection had a transaction open, so the holders of the batch's rows took seconds. The batch's wait for its start also counted toward its 1.7 s for rows, which left it almost none.

**Fix.** [The window](../transaction-window.md) keeps the holders short, and rows get 0.7 s after the longest wait for the start. On five machines, 10 to 12 of 15 batches then committed during each burst, the longest in 4.8 s.

**Cost.** A request can take 2.4 s instead of 1.7. A batch waits for its start like any block, so one client commits only 3 to 7 in 10 s while that queue is full, and the rest after the burst. At READ COMMITTED on a table of 200,000 rows, it was 1 or 2 in 15 s.

**Test.** `QueueDeadlineTest.waitForTheStartLeavesTimeForRows` and `TransactionWindowTest`.
