# A failover after large commits can take over 3 s

Status: open

**Found by** the developers (models): KE7.

**Symptom.** With 32 writers of 11 million rows on starved cores, writes stopped for 4.89 s, and for 3.22 and 3.37 s on new
connections. A quiet host had up to 2.70 s.

**Cause.** A successor and a login wait for the applier, whose [backlog](../large-commits.md) is bounded in bytes and not in time.

**Fix.** Such writes and logins are [now refused](slow-takeover-holds-writes-and-logins.md) instead of held. Writes still resume only after the backlog.

**Cost.** None.

**Test.** `TakeoverTest.takesOverWithinThreeSecondsOfACommitThatIsSlowToApply`, expected to fail, and `benchmarks/replicas.sh commit 11000000 32`.
