# Fast elections, and the election timeout

- Area: Replication and failover
- Decision: Candidates defer to the best log, a closed connection starts an election, and the timeout is 500 ms
- Measured: Simulated median outage after a kill: 24 ms, against 285 without ranking

## Problem

The write outage is detection, plus election, plus takeover. Raft avoids split votes with a random
timeout, which adds that randomness to every outage. And if detection is a closed connection, all four
followers stand in the same millisecond, with no randomness at all.

## Ranking the candidates

These figures are from commit 13f960b. The survivors already differ by log, so
the pre-vote replies carry each node's log end and readiness,
and all but the best defer. Each part was removed in turn, in the simulator: 300 seeds a cell, links
of 0 to 3 ms, syncs of 0 to 2 ms, under load. Cells give the median and p99 outage in simulated
milliseconds, and how many failovers needed more than one term.

| Variant | Killed | Silent | Two killed |
|---|---|---|---|
| As built | 24 / 37, 2 | 524 / 535, 0 | 51 / 69, 2 |
| A closed connection is ignored | 524 / 535, 0 | 524 / 535, 0 | 553 / 571, 0 |
| No 25 ms wait for the last pre-vote reply | 23 / 323, 23 | 523 / 825, 25 | 27 / 48, 3 |
| No wait and no deference | 285 / 1,314, 229 | 780 / 1,835, 208 | 571 / 2,200 (the run's length), 244 |

- The closed connection is worth the whole timeout.
- Deference alone is not enough: the second-best node can collect a majority before the best one's
  reply arrives. Waiting for all replies but the suspect's removes nearly all of those split votes. It
  costs 25 ms only when a second node is silent too.
- The last row is not ordinary Raft, which would stagger the first attempt. It shows that simultaneous
  detection needs some tie-break.

Deference ends after 100 to 200 ms, at random, because the better node may be unable to win.

An election that times out stays open while the next pre-vote runs, and a voter's timer starts when
its vote is durable. With every sync taking 400 to 500 ms, one term still suffices (`ElectionTest`).

## A short timeout, or one that outlasts a pause

Processes are expected to pause for two seconds. A timeout of 2.5 s would ride that out with no
election; one of 500 ms replaces the paused coordinator.

Five real processes on one shared 32-core virtual machine (load average 24 to 45), commit 13f960b,
the ledger at 1,500 transactions a second from 32 connections to the followers, SIGSTOP and SIGCONT on
the coordinator. The two settings alternated, three times each.

| Timeout | Pause | Longest write outage, ms | New terms | Transactions failed with 40001 |
|---|---|---|---|---|
| 500 ms | 2 s | 663, 619, 622 | 1 each | 5, 22, 14 |
| 2,500 ms | 2 s | 2,008, 2,005, 2,007 | 0 | 0 |
| 500 ms | 5 s | 534, 563, 525 | 1 each | 7, 4, 4 |
| 2,500 ms | 5 s | 2,577, 2,642, 2,603 | 1 each | 5, 7, 3 |

The simulator predicted medians of 524 and 2,000 ms for the 2 s pause, and 524 and 2,523 ms for a
silent failure.

The default is 500 ms. It makes the outage a third to a fifth as long, at the price of retrying the
transactions that were open. The long timeout leaves under 400 ms of the three-second promise for a
real failure, and nothing for a second one. `--election-timeout` selects it where a retry costs more
than a wait.

## When a live coordinator resigns

Heartbeats bypass the disk and the bulk connections, so that a stall causes no election. The price is
that followers cannot see a hung coordinator, and it has to resign by itself.

| Version | What went wrong |
|---|---|
| One 2.2 s timer for "no commit", off during any snapshot transfer | A snapshot to one laggard disabled it while the coordinator's bulk connections were dead |
| After resigning, ineligible for 500 ms | It has the longest log, so it won again as soon as that ended or its process restarted. It now ranks last for 4.4 s, and defers to any healthy node |
| 2.2 s for every kind of stall | A second faulty coordinator pushed the outage past 3 s. Only a disk needs 2.2 s; shipping got 1.1 s, later 750 ms, and a takeover 500 ms |
| Separate timers | A disk stall, a bulk cut and a power loss in a row, each just under its timeout, added up to 3 s. One timer now spans them |
| Resign whenever a timer expires | With all disks or all row stores stalled, as on one shared host, it resigned in vain. The timers now run only if a majority could do better |
| Any time under backpressure counts as a stall | On five machines, RocksDB write stalls on three nodes ended in a resignation. A slow applier now only delays writes |
| A fixed timeout for the row store | On five machines, one commit of 1,004,000 rows (about 25 MB) deposed each coordinator in turn: it is applied as a whole, and most slowly on the coordinator. The timeout now grows with the size of the commit |

The first four came from [the simulator](simulator.md), and the fifth from reading the rules again.
The simulator missed the last two, since its applier takes the same time for any commit.
