# CREATE INDEX CONCURRENTLY got 08007 while it waited for a switchover

Status: fixed

**Found by** an independent tester (a model), with `switchover_fails_waiting_concurrent_index.py`.

**Symptom.** The statement had not begun, and no index existed.

**Cause.** The session's node decided from the statement's text that a part of it might have committed.

**Fix.** The build announces its start and waits for the session's node, as `setval` does. From cluster version 5 on, that node runs an unannounced build again.

**Cost.** One round trip for each build.

**Test.** `ReplayCoverageTest.concurrentIndexBuildThatWaitsForASwitchoverRunsOnTheSuccessor`.
