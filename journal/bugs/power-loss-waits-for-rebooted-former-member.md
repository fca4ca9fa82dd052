# After a power loss, four voters waited for a member that had rebooted before its removal

Status: fixed

**Found by** an independent tester (a model), with `power_loss_waits_for_removed_node.py`. It was a regression from [the fix for reused IDs](old-disk-ignores-reused-node-id.md).

**Symptom.** Node 4 was down while node 5 rebooted and was removed. After a power loss, voters 1 to 4 elected no coordinator without node 5, although `--cluster` was correct.

**Cause.** Node 4 learned of a later incarnation of node 5, and took it for a new voter with a reused ID.

**Fix.** A later incarnation of a member of the node's own configuration is an ordinary restart, and no evidence. Disks that are rolled back without a reboot have
[a rule of their own](old-disk-knows-new-voter-incarnation.md), which does not depend on it.

**Cost.** Rebooted disks from before a node's removal no longer notice from a third node's message that its ID is in use again. That is within the
[known limit](old-disks-without-evidence.md) for an obsolete `--cluster`. A node that reboots after its removal can [still be awaited](small-cluster-waits-for-learner.md).

**Test.** `RecoveryTest.fullPowerLossDoesNotNeedMemberThatRebootedBeforeItsRemoval`.
