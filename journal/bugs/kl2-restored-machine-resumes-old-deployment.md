# A whole machine that is restored from a period of one voter resumes that deployment

Status: open

**Found by** an independent tester (a model), with `kl2_restored_machine_resumes_old_deployment.py`.

**Symptom.** A cluster grows from one voter to five. The first machine is restored with its old disk and its old `--cluster`, and no voter reaches it
for a second. It elects itself, lacks the later commits, and acknowledges writes that the cluster never gets.

**Why no fix is possible.** Take the one-node cluster at the moment of the image, and two continuations. In A, the machine loses power and boots. In B, the cluster
grows, and the image boots behind a partition. The node has the same disk, command line and empty `/dev/shm` in both, and receives no message. Nothing
that the growth wrote is within its reach. So it decides alike in both, and in A it must serve: a cluster whose voters are all back resumes without an operator.

| Option | Result |
|---|---|
| One or two voters wait for `recover --trust-disk` after every reboot | [Tried earlier](old-disks-without-evidence.md). It fixes B by stopping every small cluster at each reboot. It also only moves the choice to an operator, who has to trust the disk as a routine |
| Listen longer | A partition outlasts any timeout |
| Detect a copy by its files' creation times, as `TrustMark` does | Not built. It would pass the script, which uses `cp -a`, but not the case: a machine's image keeps those times |
| Refuse to grow from one voter | A restore into five new nodes leaves the same image, which still resumes |

The same argument covers disk images from before a growth at cluster version 3.

**What prevents it.** An image that was made after the restart with a longer `--cluster`, which a growth requires, is safe. Delete the earlier ones.

**Test.** `GrownClusterTest.oldDiskOfOnlyVoterElectsNoOneWithoutEvidence`, which is expected to fail.
