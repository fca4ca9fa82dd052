# One follower that is short of disk aborts transactions on healthy nodes

Status: open

**Found by** an independent tester (a model), with one follower that had 100 MiB free. It came from [the fix for open transactions](open-transaction-fills-every-disk.md), and was never released.

**Symptom.** Transactions that spanned about 50 MiB of log got 53100, although four nodes had plenty of space.

**Cause.** The coordinator obeys each follower's request for an abort, so one faulty node sets the limit of the cluster.

**Failed attempt.** Commit 9c4499b2 obeyed such a request only if the responsive, proven voters that had not asked were no majority. That [let a third disk fill](full-followers-count-as-healthy.md), which is worse than the error, so it was reverted. A fix needs followers that report a full disk, which changes the peer protocol, and a way for a full follower to drop the log of an open transaction.

**Test.** `LogLimitTest.transactionOutlivesOneFollowersDiskLimit` is expected to fail. A fix must also replace the follower's case of `smallestDiskSetsTheLimit`.
