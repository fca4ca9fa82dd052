# A client that half-closes after an invalid startup packet gets no error

Status: fixed

**Found by** `WireFuzzTest`, in CI.

**Symptom.** The connection ended without the FATAL message, if the end of the input was read before the handshake's permit.

**Cause.** The [login limiter](../login-limiter.md) grants each permit in a later iteration, and takes a closed input for a client that has left.

**Fix.** A first packet that is no request for TLS gets its permit at once if nothing else waits, for one connection in each iteration. In a queue of logins, such a client still counts as gone.

**Cost.** One more handshake can start in an iteration.

**Test.** `HandshakeGateTest.onePlainStartupInEachIterationStartsBeforeTheNextRead`, and the unchanged `WireFuzzTest.randomBytesEndOnlyTheirOwnConnection`.
