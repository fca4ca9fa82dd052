# A slow node refuses a statement instead of ending its session

Status: fixed

**Found by** `FaultsIT`, in CI.

**Symptom.** An autocommit write on a slow node got 53000 after 2.4 s. The manual promises 57P01 there, on which a client moves to another node.

**Cause.** With [paced shedding](../shedding.md), a statement that had waited 1.7 s for its first lock was refused. The time also counts waits from before the shedding, as for a new coordinator, so it could expire before the shedder's next step. That order of events is inferred from the code.

**Fix.** The timeout ends the session with 57P01.

**Cost.** The pacing holds back a session that needs a lock for only 1.7 s. After that, logins follow the rate of transactions, and the peers' [limiter](../login-limiter.md) bounds them. This was not run on separate machines.

**Test.** `LockGateTest.waitEndsByItsOwnTimeoutOrEndsTheSession`, and the unchanged `FaultsIT.keepsPromisesThroughSlowNodes`.
