# A failover after large commits can take over 3 s

Status: open

**Found by** the developers (models): KE7.

**Symptom.** With 32 writers of 11 million rows on starved cores, writes stopped for 4.89 s, and for 3.22 and 3.37 s on new
connections. A quiet host had up to 2.70 s.

**Cause.** A successor and a login wait for the applier, whose [backlog](../large-commits.md) is bounded in bytes and not in time.

**Fix.** None.

**Cost.** None.

**Test.** `benchmarks/replicas.sh commit 11000000`. No test is marked as expected to fail: the bug needs starved cores and a load
of 11 million rows, and does not show in every run.
