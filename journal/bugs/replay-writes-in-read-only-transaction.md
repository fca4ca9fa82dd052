# A READ ONLY transaction committed a row

Status: fixed

**Found by** an independent tester (a model), with `replay_writes_in_read_only_transaction.py`.

**Symptom.** A function that handles 25006 inserted its row in 20 of 40 READ ONLY transactions.

**Cause.** A replayed step has no mode, and runs as read-write. A routine can tell the difference, by a handler or by
`transaction_read_only`.

**Fix.** `ExecuteAttempt` forbids the replay of any plan that runs a routine in READ ONLY mode, so the coordinator executes it once, in that
mode.

**Other attempts.** A mode in each step would keep those replays, but not before every node is upgraded.

**Cost.** A READ ONLY transaction that is already on the coordinator, as after a leading `LOCK TABLE`, gets 40001 in a failover if it has
called a routine.

**Test.** `HiddenRoutineTest.replayOfAReadOnlyStatementWritesNothing`.
