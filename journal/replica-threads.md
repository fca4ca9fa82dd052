# The threads that drive replication

- Area: Replication and failover
- Decision: One protocol thread owns the log sockets, and a group waits at most 1 ms
- Measured: A third fewer syncs on the coordinator

## Problem

The protocol is a single-threaded state machine. Its driver must pass about 300,000 events and
40,000 commits a second with few system calls and wake-ups, and a stalled disk, a snapshot or a slow
query must never delay a heartbeat.

## Design

| Thread | Work |
|---|---|
| `protocol` | The state machine, and the event loop of its control and log sockets |
| `log-writer` | One write and one sync for everything that queued up during the previous sync |
| `applier` | Committed events into the row store |
| `metadata` | Terms and votes, so that a vote never waits behind the log |
| `log-reader`, `log-allocator`, `flush-monitor` | Laggards, spare segments, trimming |
| `peer-bulk` | Handshakes, and the sockets of snapshots and administration |

The log sockets could have had their own event loop. But every append passes through the state
machine anyway, so that would add two wake-ups to each commit without isolating anything. They share
the protocol thread, and the work of one cycle is bounded instead: 1 MiB of new events, and one read
from each socket.

## A wrong assumption about Netty

The first load test, 40,000 transactions a second from a cold start, made the coordinator resign
within a second in nine runs of nine, with "no majority was heard". The followers were healthy.

Stack samples showed the protocol thread linking code and faulting in buffers, which suggested that
a cold JVM was simply too slow. But it was also running cycle after cycle. Netty 4.2 runs queued
tasks for up to a second before it polls its sockets again, and each commit queued the next cycle,
so the acknowledgments stayed unread. Cycles are now scheduled tasks with no delay, which Netty takes
only after a poll. With that and the bounds above, in one change, the same test caused no election,
at a load average over 30.

## How often to ship

A commit can wake the protocol thread at once, or wait for the group in flight. The driver waits
until that group has committed or a limit has passed, so an idle cluster adds no delay, and a long
round trip still has several groups in flight. Read confirmations are paced the same way.
A [later change](protocol-groups.md) spaces the groups while cores are scarce.

Five processes with no SQL, 12,000 transactions of six 130-byte writes a second, 4 s after 6 s of
warm-up. Three rounds, alternating. The host had 32 cores and a load average of about 40 from other
work, so latencies are several times those of a quiet machine. CPU is percent of one core.

| Limit | Coordinator's syncs a second | Its protocol thread and log writer, CPU | A follower's, CPU | Commit p50, ms |
|---|---|---|---|---|
| None: ship at once | 1,363, 917, 1,091 | 73, 56, 58 | 50, 35, 38 | 2.0, 4.2, 3.0 |
| 1 ms | 777, 649, 762 | 62, 52, 61 | 44, 37, 47 | 2.2, 2.9, 2.3 |
| 5 ms | 365, 516, 306 | 40, 53, 41 | 28, 41, 33 | 4.2, 2.7, 5.0 |

The 1 ms limit cuts the coordinator's syncs by a third at no visible cost in latency, and was
chosen. The expected saving of CPU is within the noise: a busy machine forms groups by itself. 5 ms
saves about a quarter of the CPU, and adds about 2 ms.

A profile at 1 ms is flat. On the coordinator's protocol thread, 25% is `sendto`, 12% `epoll_wait`,
9% encoding and indexing events, 7% `recvfrom` and 6% waking the log writer and the applier. Most of
that is paid for each group, so it does not grow with the rate.

## Dead connections

`TCP_USER_TIMEOUT` was the first way to replace a connection that a partition had cut. It also ends
a healthy connection whose receiver stops reading for that long, as the receiver of a snapshot does
during a slow sync, and it does nothing on the side that only receives. The protocol's channels now
exchange empty frames when idle, and are replaced after 3 s of silence.
