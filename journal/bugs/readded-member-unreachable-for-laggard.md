# A laggard never reached a member that had moved while it was down

Status: fixed

**Found by** an independent tester (a model), with `readded_member_unreachable_for_laggard.py`.

**Symptom.** The laggard heard the coordinator, and answered to its old address for as long as it coordinated.

**Cause.** The address in the laggard's own log came first, and only the coordinator could correct that log.

**Fix.** If a peer announces another address than the logged one, each failed connection moves on to the next of the logged, the configured and the announced
address. Preferring the announced one would be wrong behind NAT or a proxy.

**Cost.** None while the logged address works.

**Test.** `PeerEndpointTest.reachesAPeerThatHasMovedFromItsLoggedAddress`.
