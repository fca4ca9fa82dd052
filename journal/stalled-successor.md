# A successor that stalls, and the outage of each session

- Area: Replication and failover
- Decision: A successor keeps the takeover's short timeouts for 1.5 s
- Measured: The next coordinator is ready within 400-700 simulated ms; waits had reached 4.7 s

## Problem

Pause the coordinator, then stall its successor's disk just after the takeover: commits in doubt on healthy nodes waited
3.1 to 4.7 s. The simulator had passed 100,000 seeds and 1,440 timed chains, because it measures the time between any two
commits of the cluster. A coordinator with a stalled disk still commits through its followers. It applies only what it has
synced, though, so whatever needs its rows waits: the outcome of an earlier term's transaction, an uncached row, a schema
change, a batch under backpressure.

The watchdog had the same view. The first commit of a term made a successor established, which raised its timeout from
500 ms to the 2.2 s that rides out a two-second stall. One session could therefore wait for both faults in full.

The [conflict-free clients](fault-testing.md#a-client-for-each-kind-of-transaction) reproduce it on c58b583:

| Fault | Longest wait on a healthy node, ms | Load average |
|---|---|---|
| Coordinator paused, successor's disk stalled | 2,988, a batch | 48 |
| Coordinator's disk stalled, then its successor's | 4,657, a batch | 58 |

## Options

| Option | Verdict |
|---|---|
| Settle an earlier term's ID on the session's own node | Needed, and not enough: batches and DDL waited as long as settlements |
| Apply committed events before they are synced locally, so that a stall does not matter | Not built. Uncached reads would still stall. The row store could also be flushed ahead of the log, and a node that restarts in that state may not stand |
| Lower the 2.2 s for every coordinator | Not built. Each two-second stall would cause an election |
| Sessions report their waits to the watchdog | Not built. It needs a new message, and a lock wait looks the same |
| A probation: the takeover's short timeouts stay for 1.5 s after a failover | Chosen |

A stall that begins in the first second is thus cut short. A session that is still waiting after that has a transaction too
long for the bound in any failover. The successor resigns after 250 ms if its own sync is what delays it, the same wait that bars
a node from standing, and otherwise after 500 ms.

Only the first successor of a failed coordinator is on probation. A handover had no outage to add to, and a third faulty
coordinator is outside the promise. So a false alarm costs one election, and cannot start a series. Failures over 2 s apart
[count as separate outages](longest-waits.md#an-earlier-failover-cancelled-the-probation).

The price: a stall of 0.25 to 2 s in that second now causes an election.

## What failed

**Fixed timeouts deposed healthy successors on slow disks.** With every sync taking 200 to 300 ms or 400 to 500 ms, the
second or fourth seed already resigned, since one node is always a sync behind the majority. The probation's timeouts now grow by the latency
of a recent commit, which is a millisecond on a good cluster. Twenty seeds at each of three disk speeds keep their
successor. The same term protects a cold successor under overload.

That test also found an older weakness, which remains: on such disks a successor can resign before its first write commits,
when no majority syncs anything for 500 ms.

## The stalled node's own clients

Ten-second stalls showed a second fault. A read on a stalled node waits for its applier, and the node kept sending
keep-alives, so clients of the JDBC wrapper stayed and waited: 9.7 to 11.1 s on c58b583. With stalls of 2 s this had been
within the limit.

| Option | Verdict |
|---|---|
| Fail the waiting reads with 57P03 | Not built. Clients without failover would get errors in a two-second stall, where they now get a delay |
| Fall silent whenever the applier makes no progress | Not built. A large commit or a RocksDB write stall does that on all nodes at once, and every wrapper would abandon its transaction |
| Fall silent when the log has not advanced for 250 ms and lacks committed events | Chosen. A majority has those events, so only a minority can be in this state |

A client with a 1 s socket timeout now leaves after about 1.25 s. One without a timeout waits, as before. A hung row store
beside a working log still sends keep-alives.

## What is left

The watchdog notices a stalled disk only through a write that commits. If the disk of an idle coordinator hangs, and the only
session blocks in an uncached read before it has logged anything, nothing replaces the coordinator. This is from reading the
code; the fault suite always has other writers. A periodic empty event would close the gap.

## Results

`StalledSuccessorTest` follows each of four failures with a stall 0 to 900 ms after the takeover. The next coordinator is ready
within 400 simulated ms for a disk, 650 for a row store and 700 for shipping. `scripts/simulate 6000000 20000` passed at the first
attempt, with a longest outage of 1,945 ms. Real processes are in [the fault suite's entry](fault-testing.md#results-of-the-stricter-suite).
