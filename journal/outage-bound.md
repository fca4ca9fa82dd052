# Bounding the outage when faults stack

- Area: Replication and failover
- Decision: Heartbeats carry a timestamp, so that timeouts of consecutive faults do not add up
- Measured: Simulated fault chains over 3 s: from 274 of 1,440 to 0

## Problem

The three-second promise held on the 100,000 seeds that twelve liveness bugs had been fixed against, with 104 ms
to spare, and the guarantees listed exceptions. Two measurements showed that this was luck:

- 40,000 fresh seeds, from 1,000,000, found an outage with no end. In seed 1038496 the coordinator heard two
  followers, and one had a hung row store. The two that it did not hear counted as lagging, so it delayed all
  writes, and since it did not trail a majority it never resigned.
- `OutageBoundTest` chains a stall on the coordinator with a silent death, a restart or a slow clock just before its
  timeout, and then does the same to whoever wins. 274 of its 1,440 chains took over three seconds.

The cause was structural. Each timer belonged to the faulty node, so a second fault on that node restarted the
wait: 2.2 s of stall, then 500 ms of silence. A restart made a node forget that it had just failed. And the 2.2 s,
which exist to ride out a two-second disk stall, also applied where one stall cannot explain the outage.

## Options

| Option | Verdict |
|---|---|
| Followers time the commits themselves, and poll each other before they stand | Not built. They cannot see a huge event in transit, a snapshot, or writes that wait in the coordinator's backlog, so each would need a new message |
| Resign after 750 ms whenever writes wait | Not built. A full backlog is the steady state of a bulk load, so a one-second RocksDB stall would cause an election |
| A stalled coordinator stops its heartbeats 500 ms before it would resign | Not built. It removes the sum, but heartbeats also confirm reads, which would stop for 300 ms of a harmless stall |
| Heartbeats carry a timestamp, which a stalled coordinator holds back | Chosen. Reads go on, and the same rule replaces a coordinator with a slow clock |

The timestamp needed no new format. A round number only has to increase, so it is now the clock in microseconds
above a large offset. A node of 0.1.0 echoes it, and a number below the offset is treated as before. A cluster was
upgraded node by node, with a coordinator of each version over followers of both, and had no unplanned election.

A follower advances its deadline by 1.05 times the step of the timestamp, to at most 500 ms from now. So real time
can exceed the coordinator's by 500 ms and 5%, whatever the reason.

## What each change gains

Each was removed in turn. The chains are those of `OutageBoundTest`; the random runs are 6,000 seeds from 2,000,000,
now with broken clocks among the two faulty nodes. Times are simulated milliseconds.

| Variant | Longest chain | Chains over 3 s | Over 2.5 s | Seeds that failed | Longest outage of the others |
|---|---|---|---|---|---|
| Before | 5,663 | 274 | 499 | 1 | 2,872 |
| All changes | 2,723 | 0 | 64 | 0 | 1,908 |
| Followers ignore the timestamp | 4,524 | 126 | 344 | 2 | 2,407 |
| The coordinator does not hold it back | 3,275 | 16 | 105 | 0 | 1,940 |
| Voters do not remember who failed | 3,566 | 22 | 89 | 0 | 1,908 |
| No 1.1 s timeout for a bare majority with a stalled disk | 4,376 | 13 | 150 | 0 | 2,293 |
| No halved timeouts for the first successor | 2,967 | 0 | 76 | 0 | 1,908 |

Random seeds alone would have justified only two of the five. The 1.1 s timeout was not planned: after the other
changes, the longest outage of 20,000 seeds was still 2,607 ms, and each of the four longest had a coordinator that
waited 2.2 s for a majority that included a stalled disk. It cannot tell two dead followers, with which an election
is in vain, from two that it does not reach. It now takes a closed connection for death, and anything else for a
reason to let another node try.

## What is left

The aim was 2.5 s. The chains above it begin with a stall of the coordinator that delays writes for 2.2 s, and that
wait is the price of causing no election in a two-second stall. [The guarantees](../docs/guarantees.md#the-three-seconds)
add up the worst case.

[Large commits](large-commits.md) have their own entry.

## Consecutive stalls of a successor

Each step of a takeover had its own timer. A successor that stalled for 200 ms in shipping, then for 250 ms in its
applier, then in shipping again, extended an outage to 3,001 simulated ms. Its stalls now add up to one timeout.

The first rule applied to every first successor, and ended that chain at 2,539 ms. It failed an existing test: where
every sync takes 400 to 500 ms, it deposed a healthy node. Stalls now add up only once the outage has lasted 1.5 s,
like the halved timeouts. The first rule also shortened the longest outage of 10,000 seeds from 3,000,000, from 2,698
to 1,892 ms. With the final one, 100,000 unused seeds from 5,000,000 passed at the first attempt, with at most 2,299 ms.
