# One follower that was short of disk aborted transactions on healthy nodes

Status: fixed

**Found by** an independent tester (a model), with one follower that had 100 MiB free. It came from [the fix for open transactions](open-transaction-fills-every-disk.md), and was never released.

**Symptom.** Transactions that spanned about 50 MiB of log got 53100, although four nodes had plenty of space.

**Cause.** The coordinator obeyed each follower's request for an abort, so one faulty node set the limit of the cluster.

**Fix.** It obeys a request about a follower's disk only if the responsive, proven voters that have not asked are no majority. Its own disk, and any node's `--max-log-size`, count as before.

**Cost.** A long transaction can fill the disks of a minority. Such a node says so in `/health`, and continues once the operator has freed enough space for it to reach the transaction's end.

**Test.** `LogLimitTest.followersDisksSetTheLimitOnlyIfNoMajorityHasSpace`. It replaces the follower's case of `smallestDiskSetsTheLimit`, which required the old behavior.
