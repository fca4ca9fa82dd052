# A batch waited over three seconds when two coordinators' disks hung in a row

Status: fixed

**Found by** the fault suite as KE1, and reproduced by an independent tester (a model) with `ke1_two_hung_disks.py`.

**Symptom.** The batch took 3.02 to 3.40 s.

**Cause.** The first stall got 2.2 s, so that a stall of 2 s caused no election, and both stalls were timed only from the next commit.

**Fix.** A stall is timed from the start of the blocked read. One that blocks statements, in a read, behind the applier or by backpressure, gets 1.5 s. One that blocks none keeps its 2.2 s.

The old rule and the three seconds cannot both hold. After the first resignation, the second stall, two elections and two cold reruns took 0.8 to 1.1 s, and a rule for 2 s stalls needs
over 2 s before them. A statement cannot avoid the stalled disk either, because the coordinator validates against its own rows. So G10's "only after 2.2 s" yields to the brief's B5.

**Cost.** A stall of 1.5 to 2.2 s that blocks a statement now causes an election. The script's four rounds took 2.60, 2.64, 2.31 and 2.40 s, at a load average of about 150 on 32 cores.
A later run failed with 3.0003 s, at about 180. A read's age was then counted in samples of a nominal 50 ms, which a busy host stretches. With the measured intervals, the rounds took
2.25, 2.28, 2.17 and 2.13 s, at 100 to 180. That does not separate the change from the load, and such a host can still pass three seconds.

`STALL_COORDINATOR_DISK` in the fault suite forbade any election in its 2 s. Its timing is unchanged.

**Test.** `BlockedSessionsTest.twoHungDisksInARowLeaveASecondOfSlack` and `stalledLogIsCutShortOnceAStatementWaitsForTheApplier`.

Independent checks (by models) found two replacements of `STALL_COORDINATOR_DISK` too lenient. It now allows one election, only if the
coordinator's log shows the resignation by the repair, and only if a recorded write other than a batch overlaps the stall for 1.4 s before
that resignation. The 1.4 s are the node's 1.5 s, less two samples of 50 ms.

A third check found two more gaps. The coordinator's log must now show the full 1,500 ms too. And since the round of 2 s can end in an election, no round had to
outlast a stall without one: `STALL_COORDINATOR_DISK_BRIEFLY` stalls the disk for 1 s, and excuses nothing.
One run at `--cores 2` with two rounds of each passed, and one of its rounds of 2 s had an excused election.
