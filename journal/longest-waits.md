# What the longest waits of a failover consist of

- Area: Replication and failover
- Decision: An isolated node falls silent after 200 ms, and an earlier failover cancels no probation
- Measured: A wrapper client leaves a bridged coordinator in 1.1 s instead of 1.9; two hung disks still take 2.75 s

## Problem

At full load, one run of [the fault suite](fault-testing.md#the-full-load-on-a-machine-of-its-own) had five waits of up to 4,367 ms behind a bridged
coordinator, at 15% steal, and passing runs reached 2,728 ms. No history was kept. The faults were therefore run again, at `--cores 5` and `6` on a shared
machine, with each attempt of the slowest clients listed, a trace of lock waits, and the stacks of a coordinator as it resigned.

## Findings

| Wait | Consisted of | Before, ms | After |
|---|---|---|---|
| A wrapper client on a bridged coordinator | 500 ms to resign, 250 ms more of keep-alives, and the 1 s socket timeout | 1,547 to 1,893, in 7 rounds | 1,051 to 1,101, in 5 |
| A batch or an uncached row on a stalled successor, 2.9 s after an earlier failover | The full 2.2 s stall timeout, because the probation was cancelled | 2,305; 2,250 simulated | Under 400 simulated |
| The same on a coordinator whose disk hangs, and then its successor's | 2.2 s, the probation's 250 ms, two elections and two reruns | | 2,746 |
| A wrapper client that leaves one stalled follower and logs in to the other | Two timeouts of 1 s | | 2,138 |
| A wrapper client on a follower that is cut off | As in the first row | | 1,861 |

The first row counts only rounds in which a wrapper client was on that node. One more round took 1,533 ms, on a healthy node and 5 s after the fault.

### An isolated node kept its clients

A healthy node's clients waited 0.6 to 0.9 s in a bridge, so the wrapper's had about 1.1 s left for conflicts and lock waits.

| Step | Longest wait of a wrapper client, ms |
|---|---|
| A coordinator or candidate that hears no majority for 200 ms sends no keep-alives, and refuses logins once it has no coordinator | 1,181, 1,699, 1,730 |
| It also holds the 40001 of a lost transaction until it has a route. That reply had restarted the timeout, and the retry waited on the same node | 1,051 to 1,101 |
| It stays silent until it has a route. A coordinator that could receive but not send had followed its successor, and sent one more keep-alive: 1,787 ms | Unit test only |

A follower cannot fall silent that early: it cannot tell its own isolation from a dead coordinator, and clients of healthy nodes would leave in any
slow failover. Closing the connections of an isolated node would save the whole second, but only clients that can fail over want that, and a startup
parameter to say so was not built.

### An earlier failover cancelled the probation

[The probation](stalled-successor.md) applied only if one coordinator had failed in the last 4.4 s. The suite's rounds can be 2 s apart, and the earlier
node is healthy again by then, so this was within the promise. A session could wait for a paused coordinator and then 2.2 s for its successor.
Failures over 2 s apart, a takeover and a probation, now belong to separate outages. The simulator had missed it, since it measures the cluster's
commits and not each session's. `scripts/simulate 7000000 10000` passed afterwards, with a longest outage of 2,454 ms.

### Contended writers under CPU starvation

The 4,367 ms did not recur while the cluster had its cores. When other work took them, contended writers waited 3 to 18 s in any round, with no fault too.

- **The wrong guess** was that a commit which [competes for a row lock](hot-row-locks.md) starves for its 32 turns. No transaction waited more than four times.
- The waits were chains of up to four transactions. Each held rows across its client's round trips, and each reply waited for a quorum round.
  Starvation multiplies both.

So the likely sum in that run is the wrapper's 1.8 s and such a chain. That is not proven, and only the first part is shorter now.

## What is left

A hung disk on a coordinator and then on its successor leaves 250 ms of slack. Blocked statements were in a RocksDB read, in `awaitCleanup` behind 16 MB of
unapplied commits, or behind those for the schema lock.

| Option | Verdict |
|---|---|
| Hand over after about 1 s of stall | It would give a second of slack, but a two-second stall must cause no election. That rule is what costs the 2.2 s |
| A timeout of 2.1 s | Not built. A starved machine has already caused an election at 2.2 s |
| Apply events before they are synced locally | Not built. The reads would still stall |
| Refuse logins on a stalled node | Not built. It would shorten the fourth row, but clients with one host would get an error in a two-second stall |

## Runs of every fault

Both ran once, at `--cores 6` and low priority, at 1,100 to 2,000 transactions a second.

| Seed | Build | Failovers | Result |
|---|---|---|---|
| 336902652 | With the first two steps for isolated nodes | 21 | Passed. Longest wait 2,305 ms, which showed the cancelled probation |
| 63066190 | With all changes | 23 | **Failed** in its last round, clock jumps, as a benchmark at normal priority took the machine: 214 transactions a second, three elections and waits of up to 11.8 s. Before it, the longest wait was 2,746 ms |

`FaultsIT` then ran once on the final code, at the two-core scale and low priority, and **all three of its tests failed**, with waits of up to 7.2 s and no other
violation. Each had one such round, and each of those overlapped a benchmark at normal priority. The other rounds stayed under 2.2 s. It later passed on an idle machine.

## The campaign at full load

| Clusters at once on 32 cores | Load average | Failovers | Result |
|---|---|---|---|
| Three, beside builds | Up to 109 | 212 | **11 of 12 runs failed.** The clients that change the schema, which take turns at one lock, waited up to 4.7 s. Two runs also found the defect below |
| Two, with the six seeds 336902652-4 and 63066190-2 | Up to 61 | 129 | Passed. Longest wait 2,688 ms |
| Two, with the seeds 305495452-3 and 78037243-4 | Up to 58 | 86 | **305495452 failed**: a batch waited 3,202 ms while the disks of the coordinator and its successor hung |

No run lost or misread data. Nothing was changed for the schema changes' waits: with two clusters they stayed under 2.7 s, so CPU starvation is the likely cause. That the
queue for long statements adds to them was not excluded.

**The defect:** a node that can hear but not send learns of the new coordinator, so it never reported a lost quorum, and its sessions waited for 10 s instead of 5.
An isolated node now ends those waits after 5 s.

**Two hung disks in a row have no slack.** The first is given 2.2 s so that a 2 s stall causes no election. A shorter limit would meet the promise, at the cost of such elections. That trade has not been made.

## The campaign on version 3

On 448e1312, `scripts/fault-test --failovers 100` ran once from seed 305495452 and once from 336902652, at the same time. Each had 8 of 32 cores, and
other clusters had the rest; the load average reached 140. Together they had 330 faults, 227 failovers and 3,319,181 acknowledged transactions, and no check of data failed.

| Seed | Upper quartile of the fixed load, of 2,400 a second; 1,200 are required | Waits over 3 s |
|---|---|---|
| 305495452 to 305495455 | **1,060**; 1,241; **1,126**; 1,214 | 0 |
| 305495456 | **1,115** | **4** |
| 336902652 to 336902655 | 1,307; 1,345; **1,120**; **1,008** | 0 |
| 336902656 | **801** | **9** |

The six waits that were printed are schema changes of 3.0 to 4.1 s. They began within 8 s of each other on the two clusters, which suggests the
host. Later runs separate the two:

| Commit | Host | Seeds | Upper quartile | Result |
|---|---|---|---|---|
| 3e8ed191 | One cluster on 32 cores | 305495452, 336902652 | 2,013; 2,009 | Passed 44 failovers; longest wait 2,543 ms |
| 85006eab | Two clusters sharing 28 cores, and other tests on 4; load average up to 128 | 305495452-3, 336902652-3 | **665; 700; 670; 660** | **All failed**, with 36, 26, 10 and 20 waits over 3 s. The campaign was then stopped |
| 85006eab | One cluster on 32 cores, and other tests on 4 of them | 305495452, 336902652 | 1,923; 1,937 | Passed 46 failovers; longest wait 2,800 ms |

No check of data failed. Eleven of the twelve printed waits are schema changes, of up to 4.9 s. The saturated runs are worse than those of 448e1312, but
their cores were assigned differently. Neither was compared with d28f5e9, so a cost of the fixes under saturation, such as the schema lock's wait for
its previous holder's commit, is not excluded.
