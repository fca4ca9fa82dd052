# Noticing a killed coordinator

- Area: Replication and failover
- Decision: A socket in a private descriptor table closes before a killed process frees its memory
- Measured: Outage from 399-568 ms to 86-121

It has since been [removed](killed-node-sockets.md).

## Problem

A closed connection starts an election at once, and a takeover took 50 to 65 ms. Yet the write outage after SIGKILL
was 284 ms on a quiet host, and 400 to 570 ms on 18 cores of a busy one. The suspects were cold code and the routers'
reconnection. The logs cleared both: in one trial the last write was acknowledged at 47.53 s, and the first follower
saw its connection close at 47.94 s.

Linux ends a process in a fixed order. The last thread frees the address space, and only then closes the descriptors.
So detection grows with the memory that the node has touched, until the 500 ms timeout takes over.

## Options

| Option | Verdict |
|---|---|
| Huge pages, which are freed faster | Not tried. ZGC's heap is shared memory, for which this host disables them, and the time would still grow with memory |
| A shorter election timeout | It cannot tell a dying process from a collection pause |
| A helper process that shares the address space, so that it is freed later | Not built then; [later](login-storm.md) added for nodes with 1,000 sessions. It would close the clients' sockets early too, but it runs C library code with no thread of its own, and shows as a second node in `ps` |
| A thread with a private descriptor table that holds one idle socket | Chosen |

Every thread but the last one drops its reference to the address space and goes on to close its descriptor table.
Normally that table is shared, so nothing closes. `close_range` with `CLOSE_RANGE_UNSHARE` gives a thread a table
of its own. There is one such thread for each peer. At most one of them can be the last thread, and three followers
are enough for an election.

The cost is care: that thread can use no other descriptor, so it must not load a class, log, wake an event loop or
start a thread. It makes three system calls, which are linked beforehand, and blocks in the last.

A follower that sees the signal also closes the log channel, or an event that was still in its socket would make it
follow the dead node again. It sends an empty frame on the signal's connection every few seconds, because a firewall
that dropped all four idle connections together would cause an election.

## Result

`quorate bench failover --fault kill`, four trials each, on 18 cores with 3 to 10% steal. Both runs were at the limit
of that machine: the first offered 12,000 writes a second and carried about 6,000, the second offered 6,000 and carried
about 5,400.

| | Write outage, ms |
|---|---|
| Without | 399, 485, 565, 568 |
| With | 86, 103, 88, 121 |

Clients of the killed node itself still see their sockets close late, so their longest wait fell only from
650-970 ms to 560-650 ms.
