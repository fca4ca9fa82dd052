# The channels of each savepoint exhausted the heap

Status: fixed

**Found by** an independent tester (a model), with `listened_channels_exhaust_heap.py`.

**Symptom.** A transaction with a savepoint before each `LISTEN` ended its node after 8,000 channels.

**Cause.** `LISTEN` copies the set of channels, each savepoint keeps its version, and `SettingsMemory` did not count channels.

**Fix.** Each distinct set is counted, as in [temporary definitions](temporary-definitions-exhaust-heap.md). The transaction gets 53200.

**Other options.** A persistent set would share nodes between versions, but settings from the coordinator are decoded whole, so it would not bound every case.

**Cost.** By the estimate, a transaction at `2g` can alternate savepoints and `LISTEN` about 1,100 times.

**Test.** `MemoryGrowthTest.channelsThatSavepointsKeepAreRefusedPastTheShare`.
