# One failed login moved all of the wrapper's sessions off a healthy node

Status: fixed

**Found by** a reading of the wrapper, during the work on [storms of logins](../login-limiter.md).

**Symptom.** After a login had timed out or got 53300, each idle connection of that JVM to the same node closed at its next validation, and logged in elsewhere. Both happen on healthy nodes when another has failed.
A login that took over 1 s in all was also abandoned and repeated, while its thread went on with the handshake.

**Cause.** One map of failures both ordered the hosts for logins and evicted sessions. `loginTimeout` equaled `socketTimeout`, to stop pgjdbc's second attempt without TLS on a silent node.

**Fix.** Only a session's failure evicts sessions. The socket factory refuses that second attempt, so `loginTimeout` is now three times `socketTimeout`.

**Cost.** A login's timeout on a paused node no longer warns its idle connections, so the first of them waits its own second. A name lookup that hangs takes 3 s instead of 1.

**Test.** `NodeConnectorTest.failedLoginDoesNotMoveTheSessionsOfItsNode`, `loginThatProgressesOutlastsTheSocketTimeout` and `silentNodeIsNotTriedAgainWithoutTls`.
