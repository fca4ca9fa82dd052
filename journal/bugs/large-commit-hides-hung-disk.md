# A large commit delayed the detection of a hung disk

Status: fixed

**Found by** an independent tester (a model), in the code. The simulator reproduced it.

**Symptom.** A coordinator whose disk hung while it applied a large commit that had not spilled stayed for a further second for each 2 MB. And with only its rows' disk hung, statements waited 2.2 s for the applier instead of 1.5 s.

**Cause.** The watchdog could not tell a busy applier from a hung one, so it excused both by the commit's size. Only the log's sync counted as a sign of a hung disk.

**Fix.** The allowance does not apply while a sync waits too. When one batch outlasts a sample of 50 ms, the coordinator syncs the row store's `CURRENT` file on another thread, and that wait counts like the log's.

**Rejected.** Watching the apply thread, as `ReadMonitor` watches reads. It also sleeps while healthy threads drain a large commit, so a coordinator that is merely slower than its followers would resign.

**Cost.** One sync of an unchanged file each 50 ms while such a batch lasts. A row store that hangs without its disk keeps the allowance.

**Test.** `StallTest.largeCommitDoesNotExtendTimeoutOfHungDisk`, `BlockedSessionsTest.stalledApplierIsCutShortOnlyIfTheDiskOfItsRowsHangs` and `DiskProbeTest`.
