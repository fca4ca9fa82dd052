# The simulator

- Area: Testing and reviews
- Decision: Real replicas on a simulated clock, judged by their effects
- Measured: About 16 ms of CPU for each seed

## Problem

The protocol's worst bugs need several faults within milliseconds of each other. Real processes reach
few such states, and cannot repeat one.

## Design

Real replicas run on one simulated clock, and a seed determines everything. A run is 12 simulated
seconds of faults under load, and then a repair after which all members must converge. Byte limits are
scaled down until every run reaches them. A seed costs about 16 ms of CPU.

| Choice | Alternative | Reason |
|---|---|---|
| The checker sees only effects and disks | Assertions on the protocol's fields | It cannot share the protocol's mistakes |
| A model row store | The real applier on RocksDB | That took about 5 s a seed, so it runs for two seeds in `SimulatedRecoveryTest` |
| Even seeds keep two nodes faulty and bound the outage; odd seeds allow anything | One profile | An outage bound means nothing with three nodes down |
| Each run draws from a random subset of the faults | All faults always | Rare combinations come up often |

## How well it finds bugs

The first version passed 40,000 seeds, which says little by itself. So safety rules were broken in
turn, and the failing seeds of 2,000 counted. The second version also checks that a majority of proven
nodes remembers the last commit and election, injects faults just after votes and takeovers, and holds
back whole links.

| Broken rule | First version | Second version |
|---|---|---|
| An earlier term's event commits by count | 1,874 | 1,841 |
| The crash vector is ignored | 100 | 108 |
| Any high-water mark is proof | 85 | 204 |
| Two votes in a term | 60 | 61 |
| An unproven vote counts | 27 | 33 |
| Logs rank by length | 20 | 20 |
| Proven before catching up | 10 | 203 |

The gain is in the two rules that the new invariant covers directly. Three further
[recovery rules](old-and-empty-disks.md) are reached only by scripted tests. `scripts/mutation-test`
runs both kinds.

## Bugs found

No run lost a commit or served a stale read. A seed reproduces its failure only on the code of its
time, since any change alters the random sequence.

| Seeds | Bug | Fix |
|---|---|---|
| 22, 4054, 4412, 5246, 5504 | A snapshot transfer switched off the watchdog of a coordinator that could ship nothing | Only a majority that needs one excuses it |
| 766, 1652, 3964 | A coordinator that could ship nothing won again, or a second faulty one followed | It ranks last; shorter timeouts for shipping and takeovers |
| 1123, 2251, 2743, 2837, 2923, 3205, 4733, 5039 | A power loss soon after the bootstrap left a majority of empty disks, which never elects | Founders count as having data |
| 1834 | Three short stalls in a row added up to 3 s | One timer spans them |
| 1000, under an unrelated mutation | Recovery overwrote a vote that was waiting to be sent | The overwrite was unnecessary |
| 82075 | Deadlock: a learner held an uncommitted event of a later term, so it refused the only viable candidate, and could not stand itself | Learners receive only committed events |
| 37377 | A founder with a stalled disk saw a commit, and counted as lost | The flag lasts until the first sync |
| 71108, 71974 | A stalled coordinator that heard only two followers never seemed to trail a majority | It compares itself with the followers that it commits with |
| 60892 | Two shipping timeouts of 1.1 s and a silent death | 750 ms |
| 52216 | A coordinator waited for a snapshot to the one laggard that it could reach | An established coordinator resigns first |
| 36632 | Followers had trimmed the log that a laggard needed from the successor | Heartbeats carry the laggards' position |
| 95534 | A half-connected node won with a majority that needed a snapshot | Such a candidate defers |
| 18480, 28886 | That fix ranked healthy nodes as low as one that had just resigned | A separate, lower rank |
| 50870 | Healthy nodes deferred to laggards that could not win, until the faulty node's own deference ended | No deference to a log that a majority outranks |

Everything from seed 82075 down needed a run of 100,000 seeds. Five such runs in a row had 5, 2, 1, 3
and 1 failures, as each fix moved the schedules. The sixth, on commit b4559db, had none. But these are
the seeds that the fixes were made for, and the longest outage is 2,896 ms, so other seeds
may well find another chain of timeouts.

## A fault that the outage bound excludes

Clocks that stand still, or run ten times too slow or fast, were added to show that safety needs none.
They were at first drawn in all runs, and 6 of 20,000 seeds (1310, 2170, 4280, 11602, 16316, 18418)
exceeded the outage bound. Each had a coordinator with a broken clock and a second fault, so its
watchdog fired late, or its deference ended early. A timeout cannot work without a clock. The fault is
now drawn only in odd seeds, and the guarantees state the limit.

**Independent model review (source only, nothing run): as strict as the promises require, with one
exception to promise 5.** Odd seeds still inject `CLOCK_DRIFT` under every `SafetyChecker` check and the
final convergence check, and the 3,000 ms bound is unchanged; the fault and its exclusion arrived
together in commit 13f960b, so no committed coverage was lost. The exception is that promise 5 does not
mention clocks, and the exclusion is wider than the six failures and the documented limit (a
coordinator's broken clock plus a second fault): no seed bounds the outage under a follower's broken
clock, a broken clock alone, or mild drift. The only other relaxation in that commit is that a
`MalformedDataException` from `onLogDamaged` now counts as a crash instead of failing the seed, which
matches a new, deliberate halt in the replica.

That exclusion has since been removed: followers now check the coordinator's clock, and even seeds draw
`CLOCK_DRIFT` again. See [the outage bound](outage-bound.md).
