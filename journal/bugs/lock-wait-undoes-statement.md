# A READ COMMITTED statement's result depended on whether it waited on an event loop

Status: fixed

**Found by** an independent tester (a model), as leads without a script.

**Symptom.** While a short `DELETE` waited for its second row, an `INSERT` of its first key got 23505, where PostgreSQL waits. After a wait, `pg_try_advisory_xact_lock`, `SKIP LOCKED`,
`ON CONFLICT DO NOTHING` and the clock were evaluated again for earlier rows, and a function's statement took a new snapshot. A long statement did none of this.

**Cause.** An event loop cannot wait, so it discards the attempt and repeats it afterwards.

**Fix.** `StatementRunner.requireRepeatableAttempt` runs before a request is queued. An attempt that has written or made a volatile read runs again at once on a worker, which
continues after the wait. A validated access log that would wait for its second lock is executed instead, since it has its writes last. The first version queued the request
and then moved; a holder that saw the waiter and committed in between still changed the result. Marking undone writes for other sessions was rejected: it covers only the first symptom.

**Cost.** Such a wait holds a worker. At most 256 do on a node; later ones wait on the loop as before, which the manual lists. A wait at a statement's first lock is unchanged. [Throughput](lock-wait-plans-statement-again.md) is lower under contention.

**Test.** `LockWaitVariantsTest` and `LockWaitRoutesTest`.
