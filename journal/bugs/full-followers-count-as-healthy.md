# Followers with full disks counted as having space

Status: fixed

**Found by** an independent tester (a model), whose script was not kept. It came from an attempt to fix [needless aborts](small-follower-disk-aborts-transactions.md), and was never released.

**Symptom.** One open transaction filled two followers' disks, which stayed full. A second one then filled a third disk and stopped the cluster.

**Cause.** The coordinator took every responsive voter that had not requested a transaction's abort for one with space. A full follower still replies, but never logs a later transaction, so it requests no abort of it.

**Fix.** The rule of commit 9c4499b2 is reverted: the request of any node aborts the transaction.

**Cost.** The node with the least spare space again limited every transaction, until [a later fix](small-follower-disk-aborts-transactions.md).

**Test.** `LogLimitTest.thirdDiskSetsTheLimitAfterTwoFollowersHaveStoppedLogging`, and `followersDiskSetsTheLimitIfAnotherVoterIsFaulty`.
