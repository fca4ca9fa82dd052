# A hung read of a spilled transaction's files was not detected

Status: fixed

**Found by** an independent tester (a model), with `row_store_hang_beside_spilled_locks_is_not_detected.py`.

**Symptom.** While the coordinator's `rows/` hung, an `INSERT` between the keys of a spilled transaction waited for as long as the hang, with no election.

**Cause.** Each lock request looks in the scratch stores, whose reads `ReadMonitor` did not see.

**Fix.** `ScratchStore` registers its lookups and its scans' steps with the row store's monitor.

**Cost.** Two stores to a thread's counter for each such read.

**Test.** `ReadMonitorTest.reportsASleepingLookupInAScratchStore`.
