# A failed admission at a savepoint was thought to lose earlier statements

Status: refuted

**Found by** a model, as a lead without a script.

**Symptom.** None. Three real nodes had 4,096 open transactions, and a further one timed out in the coordinator's admission queue. That was
repeated 60 times: at SAVEPOINT, ROLLBACK TO and three kinds of query, on the coordinator and a follower, with and without an earlier
deferred write, and with three endings. No COMMIT succeeded. It got an error after every failed savepoint command, and after every ROLLBACK TO.
A 53000 takes the same branch of `LocalBackend.admitAndDispatch`, and was not provoked. SAVEPOINT still
[reported its own errors](automatic-savepoint-meets-failover.md) in those runs.

**Cause.** After such a reply, `CoordinatorLink` does count the answered statements as sent, although none ran. But the coordinator has no
transaction, so it answers each later request as lost, and the error has forbidden a replay.

**Fix.** None.

**Cost.** None.

**Test.** None, since the admission queue runs on the real clock.
