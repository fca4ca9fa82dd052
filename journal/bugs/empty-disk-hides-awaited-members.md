# An empty node did not name the former members that it awaited

Status: fixed

**Found by** an independent tester (a model): `empty_disk_hides_awaited_former_members.py`.

**Symptom.** With all three voters up there was no election, and the empty node's `/health` asked for `--bootstrap`.

**Cause.** `LocalReplica` replaced every reason of an empty node with advice for a new one.

**Fix.** It keeps a reason that names awaited nodes.

**Cost.** None.

**Test.** `WaitingReasonTest`.
