# A write after a failover waited for the replay of long statements

Status: fixed

**Found by** an independent tester (a model), with `replay_exceeds_three_seconds.py`.

**Symptom.** A one-row INSERT took 7 to 14 s, about as long as the transaction's earlier statements.

**Cause.** A replay was limited in statements and bytes, and not in time.

**Fix.** `ReplayDeadline` interrupts the repetition of the granted steps 2.4 s after the request arrived, with a 40001 that the session's node does not retry. Predicting the time from the
first execution was rejected: that includes lock waits, which a replay does not repeat. A transaction that only reads has no deadline, and neither has the client's new statement.

**Cost.** A transaction whose replay takes over about 2 s gets 40001, where it used to commit late.

**Test.** `ReplayDeadlineTest`, and `FailoverTest.replayOfALongStatementIsInterrupted` with real work.
