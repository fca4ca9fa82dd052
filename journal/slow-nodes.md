# Slow nodes

- Area: Replication and failover
- Decision: Each node compares its round trips and stalls with a majority's; a slow coordinator hands over, and any other slow node sheds its sessions
- Measured: Median write with a 400 ms round trip on the coordinator: 7 ms, against 2.1 to 4.4 s without a handover

## Problem

Every timeout tested for an absence of progress. A coordinator with a round trip of 400 ms is never silent for 500 ms, so it stayed, and the median
ledger write took 2.1 s at SERIALIZABLE and 4.4 s at READ COMMITTED. A follower's clients hold row locks across its round trips, so one at 300 ms
took the other nodes' p99 to over 12 s.

## What to measure

Only the last option was built. The others were rejected on paper.

| Option | Why not, or why |
|---|---|
| Commit or statement latency | It grows with load and lock waits, and a coordinator has no peer to compare it with |
| The coordinator judges the followers | It cannot tell four slow followers from its own slow link |
| Round trips alone | A process that runs for 30 ms in 400 sends a ping and reads the reply within one run, so it measures nothing |
| The elections' median of seven round trips | It adds a second before the first evidence |
| Each node's latest round trips and missed ticks, against the reports of a majority | Neither depends on the role. A score over samples ignores one pause of any length |

Load can cause both symptoms, and shedding would only move it. So stalls are excused while the process uses a quarter of its processors, or spends a quarter of the time in its protocol thread or in collection pauses, and round trips
during bulk traffic. The lowest round trip that a process has seen is subtracted, or an upgrade would make every remote learner unready for good.
If slowness still follows the role, the switchovers back off: at most six in the simulator's five minutes.

## What failed

- The ordinary handover never completed at 400 ms. Open transactions went on appending, so the successor never had the whole log. The first simulator
  test missed this. A slow coordinator now resigns when its handover times out.
- The policy first confirmed the verdict for 1 s, drained for 250 ms and waited 500 ms for the handover. Contended writers in the fault suite waited 3.8 s.
  With no confirmation, no wait for the drain and a timeout of 250 ms, the longest wait was 2.6 s.
- Stalls first needed eight samples. With a coordinator that ran a tenth of the time, that took 3.1 s, and writers waited for up to 4.9 s on an overloaded host. From 80%, four samples now suffice.
- A quarter was too little to excuse a severe stall. A coordinator that ran a tenth of the time reported 22% CPU, and took 4.9 s to be found; a writer waited 4.6 s. The samples were not logged, but
  two things can lift it past 25% and reset the score: its bursts on many cores, and a stop within a collection pause, which counts as half of an interval. Stalls of 80% now need 60%.

## Results

One run each, with five nodes and the clients on four cores.

| Fault | Writes on the healthy nodes |
|---|---|
| Coordinator at 400 ms | From 15 s on, median 7 ms at both isolation levels, after one election |
| Coordinator runs 30 ms in 400 | The same |
| Follower at 300 ms, with clients on hot rows | From 10 s on, p99 136 ms, against 62 ms before the fault |

On four cores, a load of 500,000 shipments and then 1,000 unthrottled clients, on all nodes, on the coordinator alone and on one follower alone, marked no node as slow.

In the fault suite at `--cores 4`, the longest waits were 2.2 s for a slow coordinator and 1.1 s for a slow follower. At `--cores 8` the host carried half of the offered load, and they were 4.0 s and 3.6 s, both for schema changes. No healthy node was marked slow in the logs of that run.

## Not covered

[A later entry](shedding.md) tells a saturated node from a slow one, and paces the shedding.

A node that is uniformly slow without gaps, as at a low clock rate, looks busy. A link that the node's own clients fill with results looks slow, if its queue exceeds 100 ms.
