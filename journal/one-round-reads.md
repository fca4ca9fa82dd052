# A read LSN in one round trip

- Area: Replication and failover
- Decision: The reader asks the coordinator for its commit LSN and, at the same time, just enough voters for their term
- Measured: One round trip instead of two; with 16 clients, 5 to 20% more writes; a third less CPU on the coordinator's protocol thread and log writer at saturation

## Problem

A follower sent its request to the coordinator, which ran a heartbeat round and then replied. That is two round trips before each transaction's first statement,
and up to ten messages, all through the coordinator's one protocol thread. Leases need clocks, and validating the first read only at commit shows stale rows.

## Why one round trip is safe

Let a read begin at time t. After t, the coordinator of term T, whose opening event is committed, reports its commit LSN and its newest voters. After t, a majority of
those voters is also still in T. The order of these replies does not matter.

- The first coordinator after T holds every committed configuration, so its voters are the reported ones or differ by one change. Its majority therefore shares a voter with the reader's.
  That voter had not voted at t, so no later term had a commit at t, and the LSN covers all others.
- The voters must be the coordinator's. The reader's log may lack several changes, and a removed voter stays in T for ever.
- Only a proven voter confirms, since any other may have forgotten its vote. A confirmation ends with its sender's incarnation, and with the reader's role.

Six mutations, `probe-*.patch`, each break one rule. The scripted tests report a stale read for each. A hundred random seeds catch only the one that
reads before the opening event commits.

## Whom to ask

| Option | Messages for a follower's round, five voters | Result |
|---|---|---|
| Heartbeat round | 2, and 8 that the nodes share | Kept as the fallback: below cluster version 4, in a takeover, and for a node that reaches only the coordinator |
| Probe every voter | 8 | Not tried: with five reading nodes it sends more messages than before |
| **Probe the coordinator and the voter that last answered first** | 4 | [Measured](protocol-groups.md), with a hedge after 3 ms |

A slow voter would delay every read, so the others are asked after 5 ms, and once in each heartbeat interval to find the nearest. The first value, 3 ms, was too close to the spacing
of 2 ms on a clock of whole milliseconds. The limit of two rounds in flight made a read on a slow link wait for an earlier round, and is now 64.

## The fourth round trip

A ledger write on a follower now takes four internal round trips: this one, its first lock or sequence value, and two for the commit. Neither way to three [has been built](statement-path.md#not-built).

| Design | Expected cost |
|---|---|
| Run a first locking read on the applied snapshot, and send it to the coordinator while the read round runs. Then repeat it on the confirmed snapshot, and roll back if its reply differs | One more execution. The lock is held while the node catches up. A row that the client has just written is usually stale, so the transaction diverges |
| Draw a predicted sequence value with the first statement | Gaps after a wrong prediction, and values that are not in the order of the `nextval` calls, unlike PostgreSQL's |

[A trace with delays between the nodes](write-packets.md#the-fourth-round-trip) puts the gain of the first at 4% of the mean latency.
