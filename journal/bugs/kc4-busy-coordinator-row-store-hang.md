# A hung row store caused no failover, even while other sessions committed

Status: fixed

**Found by** an independent tester (a model), with `kc4_busy_coordinator_row_store_hang.py`, from KC4.

**Symptom.** A write of an uncached row had no reply in 10 s, beside 102 other commits. Such a node also kept its clients by keep-alives, and its log grew until its disk was full.

**Cause.** The applier writes to a buffer in memory, so the applied LSN advanced, and nothing watched the reads.

**Fix.** That of [the idle coordinator](kc3-idle-coordinator-disk-hang.md). A follower also accepts no more events once those that it has not applied take the log's share of its disk.

**Cost.** As there. The script's write now takes 1.73 s.

**Test.** `BlockedSessionsTest.coordinatorWithBlockedReadIsReplaced` and `LogLimitTest.followerWithHungRowStoreStopsLoggingAtTheLimitOfItsDisk`.
