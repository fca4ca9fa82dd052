# One follower that is short of disk aborts transactions on healthy nodes

Status: fixed

**Found by** an independent tester (a model), with one follower that had 100 MiB free. It came from [the fix for open transactions](open-transaction-fills-every-disk.md), and was never released.

**Symptom.** Transactions that spanned about 50 MiB of log got 53100, although four nodes had plenty of space.

**Cause.** The coordinator obeys each follower's request for an abort, so one faulty node sets the limit of the cluster.

**Failed attempt.** Commit 9c4499b2 obeyed such a request only if the responsive, proven voters that had not asked were no majority. That [let a third disk fill](full-followers-count-as-healthy.md), which is worse than the error, so it was reverted.

**Fix.** A follower's request for lack of disk space is ignored while at most one voter is faulty and the others are a majority. A voter is faulty if it has made such a request
within an election timeout, or is not current. The second condition is what the failed attempt lacked: a full follower may request nothing, but it falls behind. No message changes.
Tolerating a whole minority was rejected, since one transaction could then leave five voters with no fault to spare.

**Cost.** That follower's disk can now fill. It cannot drop the log of an open transaction, so it stays behind until an operator adds space or empties it. Equal disks reach their limits together, at half of
their spare space, so they still end the transaction in time.

**Test.** `LogLimitTest.transactionOutlivesOneFollowersDiskLimit` and `followersDiskSetsTheLimitIfAnotherVoterIsFaulty`, in the simulator.
