# A full node's refusal reached pgjdbc as "The server does not support SSL"

Status: fixed

**Found by** [the main job at full size](../full-size.md), 2,500 times.

**Symptom.** In a storm of logins, clients of a node near its limit of 15,000 connections got 08004 with that text instead of 53300.

**Cause.** Sessions and handshakes together could exceed the limit by only 128. Beyond that the node wrote its error before TLS, and drivers do not trust such an error.

**Fix.** The margin is a sixteenth of the limit. Beyond it the listener pauses, and refusals after TLS free the sockets. They now precede the read index and SCRAM.
The early error remains for a node on which no socket has closed for 0.75 s, as when idle sockets or temporary files hold all descriptors. Its clients should go elsewhere, and TLS would need a descriptor for longer.

**Cost.** That early error comes up to 0.75 s later. As in PostgreSQL, a client learns without a password that the node is full.

**Test.** `AcceptThrottleTest.clientWaitsForASocketInsteadOfARefusalBeforeTls`, `LoginTest.connectionBeyondTheLimitIsRefused`.
