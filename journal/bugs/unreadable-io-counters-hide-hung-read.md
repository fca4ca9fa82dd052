# Without I/O counters, a hung read went unnoticed

Status: fixed

**Found by** an independent tester (a model), by reading.

**Symptom.** On a kernel without I/O accounting, or in a process that may not read its own counters, no read counted as stalled.

**Cause.** `ReadMonitor` took any failure to read `/proc/PID/task/TID/io` for the end of the thread.

**Fix.** It then uses the voluntary context switches of the thread, which also change when an I/O completes.

**Cost.** None.

**Test.** `ReadMonitorTest.reportsTheAgeOfASleepingReadUntilItEnds` and `restartsTheAgeAfterAWakeupIfTheIoCountersAreUnreadable`.
