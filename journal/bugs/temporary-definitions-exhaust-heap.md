# The temporary definitions of idle sessions exhausted the heap

Status: fixed

**Found by** an independent tester (a model), with `temporary_definitions_exhaust_heap.py`.

**Symptom.** About 550 idle sessions with five temporary tables of 1,000 columns ended their follower.

**Cause.** `SettingsMemory` counted only the values of settings. A forwarded reply decoded the definitions twice, `TransactionBlock` kept those of the
previous transaction, and neither the coordinator's copy nor the versions in a replay record were counted.

**Fix.** `SessionSettings.estimateAddedBytes` counts definitions, channels and constraint modes, for the session, its savepoints, its replay record and `ForwardedSession`.
Decoded settings share their equal components with the previous ones. DDL or `LISTEN` that enlarges settings of over 16 KiB gets 53200 once sessions hold
three quarters of their share, so the session survives, and the rest of the share stays for prepared statements. Settings that arrive at a coordinator whose
share is full, as after a failover, end their session with 57P01, because nothing else frees them.

**Cost.** The coordinator holds the definitions of all nodes, so the cluster has room for 96 MiB of them at `2g`. Growth that arrives with a commit or a replay is recorded, but not refused.

**Test.** `MemoryGrowthTest`.
