# The wrapper exceeded failoverTimeout

Status: fixed

**Found by** an independent tester (a model): `failover_timeout_is_exceeded.py`.

**Symptom.** With three paused nodes it gave up after 18 s instead of 10 s.

**Cause.** `NodeConnector` checked the deadline only after trying every node, and each round has longer timeouts.

**Fix.** It checks before each attempt, and shortens the attempt to the time that remains, but not below `socketTimeout`. A
`failoverTimeout` of 0 still tries each node once.

**Cost.** None.

**Test.** `NodeConnectorTest`.
