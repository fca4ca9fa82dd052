# A promotion waits until two lost disks cannot erase the learner

- Area: Replication and failover
- Decision: Refuse a promotion until three voters' logs, or every voter's `--cluster`, name the learner, and always await such a node in a unanimous election
- Measured: 72 unsafe elections in 684 simulated growths became none

## Problem

A cluster grows from three voters to five while node 3 is down. Nodes 1 and 2 reboot with disks from before that, and
elect node 3 without the later commits. [No election rule can prevent it](bugs/old-disks-without-evidence.md), since the
three have exactly the inputs of a small cluster after a power loss. That proof assumed that the growth is allowed.

## Options

A prototype enumerated when the images are copied and when node 3 stops, in 684 growths from three voters.

| Rules | Unsafe elections |
|---|---|
| None | 72 |
| 1: three voters have synced the configuration that names the learner | 24 |
| 2: three voters always await a learner | 18 |
| Both | 0; 138 growths are refused |

With rule 1, one of the three keeps the learner in its log, and outranks any log without it. With rule 2, that log
elects no one until the learner confirms it.

One or two voters can all be rolled back, so their evidence must be outside their disks: `--cluster`. The second voter
reports its list to the coordinator. Three entries are required, so that the first restart already covers the third
voter, and so that a shorter list on a grown cluster can be refused at startup. Forbidding growth from one voter would
have made every trial installation a dead end.

## What the first design missed

Both rules and the `--cluster` rule passed every scripted test. The new simulator mode `reconfigure-rebooted` then failed in
1 of 6,000 seeds (90001830). Node 2 of three was removed and never learned of it. The other two grew under the `--cluster`
rule, were rolled back, and elected node 2 in the old configuration. Their `--cluster` named the new voter, but three voters
could still miss one node that was not a learner. Now they may miss only a node that neither their log nor `--cluster` names.

## Costs

- A dead voter of three must be rebuilt under its own ID, or removed, before a promotion.
- After a power loss, three voters wait for a learner that is down, and for a removed node that `--cluster` still lists.
- Growth from one or two voters needs a restart, and a single node can move to another machine only with a third entry in `--cluster`.

## What remains

An image of a whole machine, with its old command line, from when the cluster had one or two voters is the old
deployment. Images from before a promotion at cluster version 3 may lack the evidence too. `Version3Membership` keeps
the earlier rules under test for those, in `GrownClusterTest` and the two older `reconfigure` modes.

## An interrupted promotion

A promoted learner was sent the uncommitted events before its promotion. If all nodes then lost power and the coordinator its disk, the learner had the best log, could
not stand, and as a witness confirmed no one (1 of 20,000 seeds of `zones`).

| Option | Why not, or why |
|---|---|
| Ignore a learner's better log | It is the only evidence of a commit after two of three voters lose their disks |
| Send those events and the promotion in one message | A power loss tears the write |
| Append the promotion only to an idle log | There is none under load |
| Hold them back until they commit | With a dead voter of three, as when a spare replaces it, they need the learner to commit |
| Hold them back, and commit them by the earlier majority | Chosen. It equals appending the promotion after their commit: a candidate with the promotion has them, and one without it needs an earlier majority |

The simulator's checker accepts the earlier majority only for such events. A later term's opening event needs the new majority, so after a failover the learner
[waits for other copies instead](bugs/promotion-interrupted-by-failover.md).
