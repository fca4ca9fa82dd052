# Spares replace dead voters

- Area: Replication and failover
- Decision: A spare is a role in the logged configuration; the coordinator promotes it, marks the dead voter as outgoing in the same event, and then removes that
- Measured: In the simulator, 96 of 400 runs with random faults made a replacement, and none lost a commit or exceeded 3 s

## Problem

With two voters down, a third that reboots cannot prove its disk. A dead voter therefore has to be replaced soon, and that took an operator.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Order | Promote, then remove | Remove first. Four voters need witnesses after a reboot, and two need longer command lines |
| How a successor knows of a replacement that is half done | The promotion marks the dead voter as outgoing | Remove a dead voter whenever the count is even. That shrinks a cluster of four or six that was meant so |
| Where the mark of a spare lives | In the configuration | On its command line. The promoted node would keep it, and three voters need the logged mark as evidence |
| Who finds a voter dead | Every node counts the samples in which a majority reports and no voter hears it | The coordinator's own silence timer. Each failover restarts it, and one cut link removes a healthy voter |
| What counts as hearing | Any message | Health reports. A node with an empty disk does not know the cluster version, so it sends none during a rebuild of hours |
| An outgoing voter returns | It is still removed | Cancel, which leaves six voters. Demote it to a spare, which is a new kind of change for the recovery rules, and a dead learner holds every node's log |

## Three voters

[A promotion needs three voters that have synced the learner's addition](evidence-before-growth.md). If the coordinator of three dies, its successor cannot
learn what the dead one had synced, so no replacement would ever pass. The check therefore moves to the time at which the spare is marked. Only a change
to exactly three voters can invalidate it, so such a change repeats it. With four or more, a live majority has three copies, and the ordinary check passes.

## Open

Two of 20,000 seeds with spares never recovered, both with three voters, and one from an operator's promotion. A new voter is sent the uncommitted events before its
promotion. If every node then loses power and the coordinator its disk, that node has the best log, but is a learner in it. It cannot stand, and as a witness it blocks the others.
Sending it only committed events until its promotion would stop a bare majority, which needs it to commit them. Ignoring such a witness would give up the evidence of two lost disks. The cluster stalls safely until its disks are trusted.
