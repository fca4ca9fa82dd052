# An idle coordinator whose disk hung was never replaced

Status: fixed

**Found by** an independent tester (a model), with `kc3_idle_coordinator_disk_hang.py`, after a reading of the code had predicted it as KC3.

**Symptom.** An `UPDATE` of an uncached row, sent to a healthy follower, had no reply in 10 s.

**Cause.** The watchdog saw a disk only through the log's progress, and the statement blocked in a read before it had logged anything.

**Fix.** Each thread marks its calls of RocksDB in `ReadMonitor`, which another thread samples every 50 ms. A coordinator resigns once a read has been blocked for
[1.5 s](ke1-two-hung-disks.md), if its healthy followers are a majority. After 500 ms, any node ranks last in elections and stops its keep-alives.

The age of a call alone would cause false elections: one call can skip tombstones for seconds, and a worker can wait that long for a core. So a call counts only once
`/proc` has shown its thread asleep, and while it uses under a tenth of a core. A periodic empty event would have missed [a hung row store](kc4-busy-coordinator-row-store-hang.md),
and a probe file would miss one hung sector.

**Cost.** A thread-local lookup and two stores for each call of RocksDB; not measured. The script's write now takes 1.73 s.

**Test.** `HungReadIT.coordinatorIsReplaced`, `BlockedSessionsTest.coordinatorWithBlockedReadIsReplaced` and `ReadMonitorTest`.
