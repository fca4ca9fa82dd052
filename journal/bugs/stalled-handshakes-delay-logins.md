# Stalled handshakes delayed other logins on an idle node

Status: fixed

**Found by** an independent tester (a model), in the new [limiter of logins](../login-limiter.md).

**Symptom.** On an idle node with five loops, 3,000 clients sent SSLRequest and then stalled. The next login from their address took 9.0 s. Before the limiter, the tester measured at most 0.42 s on six loops.

**Cause.** A stalled client held its permit for the whole timeout of 1 s, so a loop started 64 handshakes a second.

**Fix.** A permit is released once no data has passed for 250 ms and the client has acknowledged everything. That login now takes 2.23 to 2.26 s, in three runs.
The permit is kept while the node owes the next reply, after a retransmission, and while losses have shrunk the loop's window. A handshake that goes on without its permit still reports its losses.

**The delay is a quarter of what it was, not gone**, and remains a [known issue](../../docs/known-issues.md). The node cannot tell a stalled client from a busy one, whose replies will load the network later.
A timeout of 100 ms was proposed and not tried. On separate machines a busy client takes 230 ms for a handshake, or 280 handshakes a second for each loop, and 250 ms keeps early releases below that rate.

**Cost.** A second timer for each handshake, and two system calls for each check of one that takes over 250 ms. The storms on separate machines were not repeated.

**Test.** `HandshakeGateTest.idleClientReleasesItsPermitOnceAndCanStillLogIn` fails without the fix. The two tests after it cover the cases in which the permit is kept.
