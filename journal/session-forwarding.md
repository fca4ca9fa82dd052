# Forwarding statements, or connecting to the coordinator

- Area: Sessions and clients
- Decision: Statements are forwarded, with predicted replies and whole pipelines
- Measured: Autocommit through a follower from 4,939-6,481 a second to 8,666-10,825

## Problem

Only the coordinator can run a write. If clients connect to it, its death closes every connection,
and no client learns whether its last commit happened. If sessions stay on other nodes, every
statement crosses the network twice.

## Forwarding against a direct connection

Both are the same code: a session talks to a backend that is local or remote. Five nodes on one host
with four SQL event loops each, 50,000 shipments, pgbench on dispatch and move, connected to the
coordinator or to one follower, in three alternating rounds. Other work kept the 32-core host at a
load average of 44 to 52, so the throughput says little. CPU is that of the SQL event loops for one
transaction.

| 128 clients | Transactions a second | Coordinator, µs | Follower, µs |
|---|---|---|---|
| Direct | 5,275 / 3,788 / 4,350 | 365 / 391 / 377 | 1 / 2 / 1 |
| Forwarded | 3,428 / 3,838 / 2,609 | 267 / 254 / 288 | 380 / 345 / 371 |

| 1 client | Latency, ms |
|---|---|
| Direct | 4.5 / 4.3 / 3.2 |
| Forwarded | 6.2 / 5.9 / 4.2 |

Forwarding takes about 30% of the load off the coordinator, whose system calls now carry many
statements each, and costs about 70% more CPU in total. So on separate machines, where the coordinator
is the limit, spreading clients should win, and where all nodes share cores, connecting directly
does. [five-machines.md](five-machines.md) measures the first. Both stay, and the client's address list chooses.

## What is forwarded

- **Client messages, as a proxy would.** Settings and prepared statements would then live on the
  coordinator and die with it. Not built.
- **Statements (chosen).** A request has the text, the raw parameters and what changed in the
  session's state; the reply has rows already encoded for the client. The text is the key of the
  coordinator's plan cache, so a new coordinator needs nothing replayed to it.

Each event loop has its own channel, so no statement changes threads on either node. Opening
channels to every peer in advance would take their TLS handshakes out of a failover, but keeps five
times as many connections exchanging heartbeats. Not built.

## Autocommit exactly once

Knowing the transaction ID beforehand tells whether a statement committed. It does not bring back
the reply, with its count and `RETURNING` rows, if the coordinator dies after the commit.

1. **Put the reply in the commit record.** Every replica would log bytes that are almost never read.
   Not built.
2. **Reply first, commit second.** The session's node holds the reply, which carries the ID, and then
   asks for the commit. A lost statement can simply be sent again, and no IDs need to be reserved.
   This was the first version. Its cost is that locks are held for one more round trip.
3. **Predict the reply (added).** The node sends the ID that it was promised and the reply that it
   expects, such as `UPDATE 1`. If the real ones match, the coordinator commits at once; otherwise it
   falls back to 2. A commit that is settled as successful therefore had the predicted reply.

## Pipelines

At first a pipeline was forwarded one statement at a time. Now the session's node looks ahead in its
input and sends up to 128 executions at once. The coordinator runs each only if the one before it
succeeded with little output, and both ends drop the rest by the same rule.
[five-machines.md](five-machines.md) extends this to unnamed statements and to COMMIT.

## Gains of the last two changes

Five nodes with two SQL event loops each, 3 s runs, alternating builds, load average 37 to 45. Each
workload exercises only one of the changes. The direct connection is the control.

| Transactions a second | Build | Through a follower | Direct |
|---|---|---|---|
| Autocommit update of one row, 32 clients | Reply first | 5,844 / 6,481 / 4,939 | 17,132 / 11,866 / 8,902 |
| | Predicted | 9,211 / 10,825 / 8,666 | 10,350 / 9,548 / 7,224 |
| Pipeline of 100 updates, 1 client | One at a time | 69 / 77 / 73 | 226 / 236 / 221 |
| | Together | 179 / 226 / 157 | 215 / 273 / 178 |

The control was slower with the newer build in all three hot-row rounds. The builds also differ in
other modules, and three more runs of the newer one at a load average of 27 to 34 gave 10,416, 14,536
and 10,726, so the cause is not established.

## Parse without a quorum round

Outside a transaction, Parse of a named statement read the catalog at a read index. pgbench prepares
synchronously, so each round stopped all the clients of one of its threads, and a fixed-rate run began with a backlog.

1. **Answer from the node's applied catalog.** A follower acknowledges `ALTER TABLE` before it has applied it, so
   the next Parse could fix the old parameter and result types for the life of the statement. Rejected.
2. **Delay the acknowledgment of DDL until every node has applied it, or its lease has run out.** Correctness would
   depend on clocks. Not built.
3. **Check locally, and analyze at the first use.** Every statement's first execution would pay a round trip, often
   while its transaction holds locks. Not built.
4. **Analyze locally, and confirm in the background (chosen).** Parse replies at once if the applied catalog accepts
   the statement, and reveals nothing else. The description is kept only if the schema version at the next read index
   is the one that was used. If it differs, or the client is quicker than the round, Bind or Describe analyzes again.

A local error, and the first Parse after the session's own DDL, still take the round. So does Describe: it returns
types, which makes it a read. The only visible change is that a statement which another session has just made
invalid can fail at its first use instead of at Parse. An unnamed statement that is bound at once needs no analysis,
since its execution describes it.

## Keep-alive messages

They let a 1 s socket timeout coexist with long statements. The first version sent them until the
node gave up on its quorum, which would have held the clients of a cut-off node for 5 s. The second
stopped them 0.75 s after the node lost its coordinator. Under partitions the fault suite then saw
clients wait 2.4 to 2.7 s, and once 4.2 s, because the next node that the client tried was cut off too
and held its login. They now stop after 0.25 s, and a node that has had no coordinator for 0.75 s
refuses logins at once.
