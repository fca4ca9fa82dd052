# Placement

- Area: Replication and failover
- Decision: Region, zone and priority are options that nodes report to each other; priority breaks ties after the log, and a switchover does the rest
- Measured: In the simulator, a new cluster moves its coordinator to the preferred region after 12 s

## Problem

After a silent failure all logs are equal, so the lowest node ID won. With nodes 1 and 2 in a remote region, a pause of 2 s moved the coordinator there for good.

## Options

Unless the table says so, only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where placement lives | On the command line, sent in each health report, and copied into the logged configuration by the coordinator | Only in the configuration, which is wrong once a disk moves to another zone. Only in the reports, which was built first: after a restart of the coordinator, a dead voter had no zone, so every [replacement](spares.md) within a single zone looked like a larger share and was refused |
| How priority acts | As a tie-break after the log, and then by a switchover | Before the log. A preferred node with a shorter log cannot win, so waiting for it only lengthens the outage |
| Which change is refused | One after which a zone has half of the voters, and a larger share than the largest had | Every one after which a zone has half. That also forbids growth from one voter, and each step toward a better layout |

In 2+2+1, both orders of a replacement pass through a layout that depends on a zone: 3+2+1 or 1+2+1. So `member replace` checks only its result.

## Wrong guess

Between regions, the lowest round trip seen first counted as distance. A preferred node that restarted behind a slow link then looked healthy in the simulator,
was handed the role, and lost the election. Delay that a node also has within its own region now does not count as distance.
