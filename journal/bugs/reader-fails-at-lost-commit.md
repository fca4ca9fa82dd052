# A transaction that only read got 40001 at COMMIT

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** It happened while connections between nodes were reset.

**Cause.** A reader that runs on the coordinator, as at READ COMMITTED or after a conflict, is lost with its connection. Its COMMIT
replayed it, which failed if its rows had changed.

**Fix.** That COMMIT succeeds without a replay if every statement was a query that took no lock, ID or volatile value. A quorum has
confirmed each reply already. A further query still needs the replay, and a reader that [cannot be replayed](reader-fails-after-hand-over.md)
still gets 40001, since its node cannot tell whether it held a lock.

**Cost.** None.

**Test.** `ReadingTransactionTest.lostCommitSucceedsOnlyWithoutWritesAndLocks`.
