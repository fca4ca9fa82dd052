# A replay got 40001 although no one had held its locks

Status: fixed

**Found by** `FaultsIT.keepsPromisesThroughDiskAndClockFaults`, once, at 8d66bc99.

**Symptom.** An explicit probe, whose rows no other client uses, got "the transaction lost its locks with its coordinator" in one failover. Its retry committed.
The nodes' clocks had been stepped by up to 30 days, and a follower's disk had been full in the term that ended.

**Cause.** Inferred from the code, and not reproduced. `LostLocks` logs the latest start time of the transactions whose locks a term has revoked, in 256 buckets by process ID.
The sessions of all nodes share those buckets, and each start time is of its own node's clock. So one revocation makes every later transaction of its bucket look revoked, if that one's node has an earlier clock.
The error is on the safe side.

**Fix.** A script later reproduced it, and [its entry](clock-step-refuses-replay.md) has the fix.

**Test.** `RevokedTransactionsTest`.
