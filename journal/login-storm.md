# Logins after the loss of a node with clients

- Area: Sessions and clients
- Decision: Keep the heap from growing in a backlog, never starve the collector, and close a killed node's sockets at once. Leave the login itself as it is
- Measured: On separate machines, the longest wait after a kill from 7-17 s to 1.3-2.0 s. After the loss of a zone, from 25-40 s and up to ten elections to 4.8-5.6 s and one

Since then, [pre-touching](heap-pre-touch.md) has replaced the two heap classes, and the holder has been [rewritten](killed-node-sockets.md).

## Problem

With 34,000 pgjdbc connections at 12,000 writes a second, the clients of a dead node waited [5.5 to 13 s on one host](whole-load.md), and
[7 to 17 s on separate machines](scale-out.md#faults). After the loss of a zone under 100,000 connections they waited 25 to 40 s, with up to ten elections.

## The roofline

A warm login takes 3.6 to 5.6 ms of CPU in pgjdbc and 1.0 to 1.5 ms on the node, and 8.6 and 4.6 ms in a cold JVM. PBKDF2 is 30% of the client's part, the certificate's signature 14% and the key exchange 17%.
BoringSSL is a quarter of the node's part, and system calls a third. So 6,800 logins cost the four surviving nodes 2 CPU-seconds each, and the clients 30.
On one host the load leaves the clients five cores, which alone explains 6 s. A native crypto provider in the client (Amazon Corretto's) gained nothing, in one noisy run.

## The questions for separate machines

1. With five voters and 34,000 connections, and enough client machines: where does the time go after a kill, and do the fixes bring it under 3 s?
2. With five voters, ten learners and 100,000 connections: which write rate holds, what silences the coordinator, and what does the loss of a zone cost?

All machines had 8 cores, and the nodes `--memory 20g` and a million shipments. The network is a tunnel that takes about 1.5 cores of a busy machine, has a round trip of 2 to 3 ms,
and drops bursts of over 2,000 packets. **Some machines lost up to five of their cores to steal**, and which ones changed by the minute, so single trials do not compare closely.

## Causes

**The heap grew in the backlog.** A successor's first young collection copies the new sessions and the waiting transactions, and the heap passes its earlier peak.
ZGC commits memory on the thread that needs it, under process-wide locks, and these virtual machines supply 300 MB a second. In profiles of such stalls, `fallocate` had 27% of the loops' CPU and 10% of the protocol thread's.
Throughput fell to a third, with idle cores. Every unplanned election under the ledger's load that was examined fell in such a collection. This is the [second stall](reconnect-storm.md#five-machines) of the earlier trials.

**The collector was starved.** With [pinned loops](loop-affinity.md) on a saturated node, its nice value left it a tenth of a core. Cycles took up to 9.6 s, in which the heap grew by 2 to 4 GB.

**A killed node closed its sockets 0.6 to 0.8 s late**, after the kernel had freed its memory.

**The load generator stopped its live clients during the logins.** On the JDK's scheduler, each round trip queued behind them. With `--loops` they were meant to run apart,
but a virtual thread inherits its parent's scheduler. Writes stayed under a quarter of their rate for 1.3 s, which left the nodes a backlog near their deadline of 1.7 s, and each refusal costs a client 2 s more.

## Changes

Each line is one kill of the coordinator under 34,000 connections at 12,000 writes a second, unless it says otherwise.

| Build | Longest wait, s | What it showed |
|---|---|---|
| 447cd5fe, six client machines | About 20; some clients hung | No recovery within 20 s. One node lost 5 cores to steal |
| The same at 6,000 writes a second | 2.2, on two of six machines | The logins themselves fit |
| The same at 12,000, with that machine replaced, and `-Xms6g -XX:+AlwaysPreTouch` | 2.9 | The heap matters |
| `HeapPrefaulter`, `AddressSpaceHolder` and `StarvationDetector`; eight client machines | 7.2; 10.3 while profiled | Logins began at once, and ended within 1.5 s. Writes still fell to a third in each relocation |
| Also `--loops 3` | 5.6, 5.8 | Almost no writes until the logins ended |
| Logins off the client's loops | 2.3, then **4.6** | A relocation silenced the successor 6.5 s later, and it was replaced |
| Also a pre-touched heap, while profiled | 5.0 | A collection of 4 s had no stall. Refused transactions set the maximum |
| Instead `HeapExpander` | 3.1 | One node lost 3.5 cores to steal |
| 8ece5175, which also has a cheaper read path and larger write buffers | See below | |

- **`HeapPrefaulter`** reads ahead in the file that backs ZGC's heap. That shortened the stall from about 3 s to 0.7, but the commit and the mapping still take locks. It is all that a node on a shared host does, to spare the page cache.
- **`HeapExpander`** then fills the heap to 70% once, in the background, so that ZGC has it committed and mapped. `AlwaysPreTouch` does the same, but would delay each start by 20 s on these machines.
  Its first version left the soft limit alone, and the collector ran without a pause meanwhile. It takes 40 to 55 s here. Load in that time is slower, and one of four fresh clusters had two elections in a bulk load 17 s after its start, on a host with heavy steal; the cause was not established.
- **`AddressSpaceHolder`** is the helper process that [the exit signal](exit-signal.md) had rejected. It starts only at 1,000 sessions. The first logins then end 0.2 to 0.4 s after the kill, instead of 0.8 to 1.0.
- **`StarvationDetector`** restores the priority of a background thread that has been runnable for a second. Its gain was not measured by itself.
- **A restarted node gets the coordination back only after its warm-up.** The delay of 1.65 s came from a switchover that the benchmark requested at once. The effect was not measured here.

### Wrong guesses

- **Deoptimization.** A kill discards 110 to 130 compiled methods on each node within 0.5 s, Netty's read path among them. But with `PerMethodTrapLimit=0` the dip was the same, and the wait 7.3 s.
- **The forwarding channels' handshakes.** On healthy nodes they were ready after 0.11 to 0.33 s, long before writes resumed. Only a node with heavy steal needed up to 1.7 s. Standby channels were not built.
- **Lost heartbeats.** The successor's interface dropped 40,000 packets in the first trial, without an election, and none in the seconds before the elections that were examined.
- **Pacing or cheaper logins on the node.** Followers had two idle cores throughout.

## Five voters

Commit 8ece5175, default options, 34,000 connections on all five nodes from eight client machines, 12,000 writes a second, and a batch a second. The kill is not timed to a batch.

```sh
export BENCH_OPTIONS='--clients 4250 --rate 1875 --loops 3 --warmup 50 --ramp 25 --seconds 17 -p socketTimeout=1'    # on all but one: --batch-rate 0
QUORATE_JAVA_OPTIONS='-Xms3g -Xmx3g -XX:+AlwaysPreTouch' benchmarks/machines.sh run $START_TIME client$N $HOSTS
```

| SIGKILL of | Longest wait of a client, s | Longest wait on a node, s | Last login, s | Longest wait in the 10 s before, s | Elections |
|---|---|---|---|---|---|
| The coordinator | 1.67, 1.37, 1.99 | 1.30, 0.86, 1.05 | 1.4, 1.2, 1.6 | 0.45, 0.25, 1.21 | One each |
| A follower | 1.70, 1.30, 1.76 | 0.79, 0.40, 0.34 | 1.7, 1.2, 1.6 | 0.32, 0.21, 0.31 | None |

No transaction failed or got 53000, and each acknowledged one was stored. No node lost more than 3.4 cores to steal, and the invariants held at the end.
One more trial is omitted, because its target had not been restarted. The successor is nearly saturated for 3 s, so a slower machine misses the limit, as the table above shows.

A burst of resets can overflow the dying machine's queue, and a reset is not retransmitted. In some trials about 50 clients then waited for twice their `socketTimeout`, and without one they hang.

## Five voters and ten learners

100,000 connections from 20 client machines, on the learners only, at 7ba6a2dc before its rebase. A zone's loss kills the coordinator, another voter and three learners, so 30,000 clients log in.

| Offered writes a second | `socketTimeout`, s | Result | Elections beyond the first |
|---|---|---|---|
| Rising by 500 each second | 1 | Carried up to 25,000, with a p99 of 1 to 2.7 s from 20,000 on. Past 27,000 it fell to 11,000-16,000, with 7,000 logins a second | None |
| 22,000, no fault | 4 | **Not carried**: 9,000-17,000, and over a quarter of the transactions failed. The coordinator had just restarted, and lost 2 cores to steal | None |
| 12,000, zone lost | 4 | Longest wait **4.8 s**, and 1.0 s on a node. No failure | None |
| 16,000, zone lost | 4 | Longest wait **5.6 s**, and 1.4 s on a node. No failure | None |
| 12,000, zone lost | 1 | **No recovery** in 30 s. Most nodes lost 2 cores to steal, and timeouts on live nodes caused thousands of logins a second | None |
| 16,000, a zone with four learners lost | 2 | **No recovery**: six learners accept only 90,000 connections at 20,000 open files each | None |

The invariants held after the last four runs on one set of data. No client found an acknowledged transaction missing, but in the overloads some gave up on uncertain commits, or did not finish their lookup.
In the two trials that recovered, nine logins in ten had ended within 2.5 s, and the slowest client machines set the maximum.
With sessions on all 15 nodes and only the first fixes, 20,000 writes a second overloaded the coordinator, which had three unplanned elections, one of them while a profiler attached.

## What is left, ranked

1. **Overload wastes work.** A transaction is refused at its commit, after its learner has run it and the coordinator has decoded it. So goodput halves past the capacity. The learners should hold new transactions while the coordinator is behind.
2. **A `socketTimeout` of 1 s can sustain an overload** of 100,000 connections, since keepalive messages are then late or dropped. `--reconnect-idle` multiplies each timeout by validating all idle connections to that node.
3. **Capacity.** At 25,000 writes a second the coordinator had one idle core, and the learners 0.3 to 1.7, with 2 to 3 in their loops. 50,000 needs larger machines for both.
4. **Pinned loops get unequal shares** of a saturated coordinator, from 0.23 to 0.65 of a core, and a refused transaction joins the back of the queue again.
5. **A paused or powerless node** sends no reset, so its clients add twice their `socketTimeout` to these figures. That was not measured at this scale.
