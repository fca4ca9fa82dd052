# The fault campaigns

- Area: Testing and reviews
- Decision: Keep the runs of the fault suite here, and only their conclusion in the manual
- Measured: No run has lost or misread data. On overloaded hosts, runs miss the required rate and the three seconds

## Up to cluster version 3

The [fault suite](../docs/testing.md#the-fault-suite) checks what clients record against each promise. These runs had only its `LISTS` or
`FEATURES` clients, at about 200 transactions a second, and found no violation. With all clients at full load, one cluster on 32 cores passed [46 failovers](longest-waits.md#the-campaign-on-version-3), with a longest outage of 2,800 ms.
With two clusters on 28 cores, **all four runs failed**: they missed the required rate, and writes such as schema changes waited over 3 s. No run lost or misread data. The outage is the longest time between two commits of one client, with at most two faulty nodes.

| Machines | `scripts/fault-test` | Faults | Failovers | Acknowledged transactions | Longest outage, ms |
|---|---|---|---|---|---|
| One of 32 cores | `--failovers 200 --clusters 7` | 324 | 217 | 284,774 | 2,387 |
| One of 32 cores | `--failovers 100 --clusters 7 --clients FEATURES` | 189 | 127 | 144,201 | 1,452 |
| Five of 2 cores, with TLS | `remote` | 22 | 19 | 43,622 | 2,170 |
| Five of 2 cores, with TLS | `remote --clients FEATURES` | 20 | 17 | 39,816 | 1,314 |

On five machines, the faults include power loss on the coordinator, on two nodes and on all five, which drops unsynced
writes and the high-water mark. Under a saturating ledger load from 256 clients, the same three stopped writes for
0.7 s, 0.7 s and, restart included, 11.2 s, and lost no acknowledged transaction.

On a saturated cluster, queueing can take a session past the three seconds, which is a [known issue](../docs/known-issues.md). In that saturated run, one transaction took 3.9 s
with its retries when two nodes lost power. A client of hot rows can wait longer still.

With five processes 150 ms apart, a paused coordinator stopped writes for 1.6 to 2.0 s. In a bulk load at a load average of seven for each core, a failover stopped them for up to 4.9 s.
In the simulator, a failover took up to 20 s if every node's syncs took up to 1 s, and over 60 s with pauses of up to 600 ms.
