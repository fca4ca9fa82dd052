# Scattered seconds have a write p99 of 50 to 270 ms

Status: fixed

**Found by** the developers, as KX15, in the ten-minute run of `benchmarks/freight.sh steady`.

**Symptom.** The run's write p99 was 43 ms, although most seconds had 15 to 20 and the host had idle cores.

**Cause.** The load generator. Each of its loops ran only its own connections. One that shared a core with another busy thread fell behind, stopped sleeping, and so was not moved to an idle core.

**Fix.** An idle `ClientLoop` polls the sockets and runs the clients of a sibling that is late. [The journal](../tail-latency.md) has the traces, the wrong guesses and the changes to the server that gained nothing.

**Cost.** None measured: 22.2 cores before and 22.3 after.

**Test.** `ClientLoopTest.siblingServesTheClientsOfALateLoop`, which fails without the fix.
