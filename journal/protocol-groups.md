# Groups that grow with the load

- Area: Replication and failover
- Decision: Space groups of commits and of reads by up to 2 ms, but only while threads wait for cores
- Measured: With one-round reads, 81 to 96 µs of protocol and log CPU for a write at saturation, down from 128 to 145

## Problem

The protocol threads and log writers took a seventh of the nodes' CPU, and 69% of the coordinator's protocol thread was in the kernel. Messages, syncs
and wake-ups cost the same for a group of any size, and a group started as soon as the previous one had completed. A prototype with pgbench, a fixed spacing of
2 ms and read rounds sent only with appends had cut 114 µs for a write to 46.

## Options

Five nodes with four cores each on a quiet 32-core virtual machine, 300,000 shipments, and the load of `benchmarks/freight.sh`: pgjdbc with TLS, reads and a batch a second.
Switches changed the variant every 3 s in a running cluster. Each cell has three runs. "Protocol" is the CPU of all protocol threads and log writers for one write, in µs.

| Reads | Spacing | 256 clients: writes a second | Protocol | Of which the coordinator | 12,000 offered: protocol | 16 clients: writes a second |
|---|---|---|---|---|---|---|
| Heartbeat rounds | None | 15,329, 16,323, 14,820 | 143, 128, 145 | 47, 41, 46 | 222, 240, 224 | 3,905, 3,497, 3,764 |
| Heartbeat rounds | Adaptive | 15,569, 17,986, 17,674 | 97, 85, 85 | 31, 27, 26 | 153, 212, 176 | 3,922, 3,752, 3,786 |
| [Probes](one-round-reads.md) | None | 16,525, 17,002, 17,538 | 121, 113, 109 | 31, 28, 27 | 225, 222, 173 | 4,127, 4,201, 3,967 |
| **Probes** | **Adaptive** | 15,177, 15,293, 17,200 | 96, 92, 81 | 25, 24, 21 | 185, 165, 131 | 4,108, 4,248, 3,998 |
| Probes | As if cores were always scarce | 14,538, 17,616, 18,562 | 97, 83, 76 | 25, 21, 20 | 149, 133, 126 | 3,470, 3,604, 3,453 |

The saturated throughput is within the noise: the rest of the nodes' CPU for a write varied between 730 and 920 µs from window to window. The first row already has the new timer,
so the gain of the timer by itself was not measured.

**Unconditional spacing** costs 16 clients 15%, since they wait while cores are idle.

**Spacing by rate or by group size** was rejected without a trial. Sixteen clients that only read reach a high rate and large groups too, and each delay directly lowers their throughput.

**Spacing by the wait for a core** was chosen, because saved CPU is worth latency only when CPU is scarce. The lateness of the protocol thread's 5 ms tick measures that for free.
Its mean was 82 to 103 µs with 16 clients, 144 to 466 at 12,000 writes a second, and 279 to 415 at saturation. `GroupPacer` spaces groups by 16 times the excess over 100 µs.
A group of one gets no spacing, so a lone client on a busy host does not wait.

## Wake-ups

A hold used to end at the next arrival or tick, so a commit could wait 5 ms, and a session woke the protocol thread while it held `commitMutex`. Now a timer on the protocol
thread ends the hold. Sessions wake it only when no group is held, in `TermLog.flushEvents`, after the mutex.

## Remaining bottlenecks

The prototype's 46 µs was not reached, though its load differed. These are ranked by estimate; the new code has not been profiled.

1. A read round has messages and wake-ups of its own. Starting it in the cycle that sends an acknowledgment would share one of each.
2. The protocol thread completes each commit's future, and so wakes the SQL loops.
3. Each group is measured and encoded once for each follower.
4. A follower hands each group to the log writer and back, which is two wake-ups.
5. [The fourth round trip](one-round-reads.md#the-fourth-round-trip).
