# Idle connections to the HTTP port failed health checks

Status: fixed

**Found by** a review of the manual (by a model), as KS7.

**Symptom.** With 600 idle connections to a node of 8459effd, 0 of 20 requests for `/health` were answered. A load balancer would drop that node. After the fix, 20 of 20 are.

**Cause.** At its limit of 256, the JDK's server closes the new connection, and it has no way to close an old one.

**Fix.** The port uses Netty's HTTP codec. At the limit, `ConnectionLimiter` closes the oldest waiting connection of the address that has the most.

**Failed attempts.** None. A shorter timeout or a higher limit was not tried, since a client only has to connect faster.

**Cost.** One more library (`netty-codec-http`), and no keep-alive. The port still has no authentication: it changes nothing and shows no rows. A flood from the prober's own
address can still displace a probe, if 256 connections arrive between its connection and its request.

**Test.** `StatusServerTest.answersWhileOtherClientsHoldEveryConnection`, `floodDisplacesOnlyTheConnectionsOfItsOwnAddress`.
