# Writes and logins were held while a node applied the log after a failover

Status: fixed

**Found by** the developers (models) as part of KE7, and reproduced by another with `benchmarks/replicas.sh commit 4000000 32` on eight cores.

**Symptom.** In two runs the takeover took 2.2 and 1.3 s, and new connections to the slowest nodes waited 5.2 and 4.6 s.

**Cause.** A write waited up to 10 s for an elected coordinator to become ready, and a login as long for its own node's applier.

**Fix.** A write that has no effect yet gets 57P03 once the outage is 2.5 s old and a coordinator is elected. One that was elected later than that,
as after a lost quorum, gets 2 s. A login within 3 s of a failover gets 57P03 after 2.5 s. A commit in doubt still waits, since 08007 would be worse.

**Cost.** Such a client must retry where it used to wait. A query, or the Parse of a named statement, on a node that is behind still waits up to 10 s.

**Test.** `SlowTakeoverTest`.
