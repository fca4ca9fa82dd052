# Past its capacity, a cluster committed a third to three quarters of it

Status: open

**Found by** the developers (models), as KT3.

**Symptom.** On five machines at four times the capacity, 30 to 45% of it committed, clients waited 36 s, and the cluster was normal only 27 s after the burst.

**Cause.** Nothing bounded the open transactions of a session's node. Their replies overflowed its network queue, and they held hot rows for seconds.

**Fix.** [A window](../transaction-window.md) on each event loop. The default level now commits 91% there, and recovers in 3 to 4 s. At READ COMMITTED, the transactions of the busiest rows still accumulate,
and outlast the burst. A cluster with learners was not measured again.

**Cost.** Blocks can wait, and get 53000, on a node with idle cores whose clients are the bottleneck. A waiter behind eight others is refused after 0.25 s of an overload, instead of 1.7.

**Test.** `TransactionWindowTest`, `StartPriorityTest`, `OverloadTest.waiterBehindALongQueueIsRefusedEarly` and `RangeClaimTest.waitForAClaimCountsAsAWaitForItsRow`.
What is open needs a benchmark: `BENCH_OPTIONS=--read-committed benchmarks/freight.sh overload`.
