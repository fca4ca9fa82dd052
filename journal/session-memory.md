# Memory of connections and statements

- Area: Sessions and clients
- Decision: An idle session holds no buffer, thread or plan
- Measured: About 4 KB of heap for each TLS connection

## Problem

34,000 clients connect with no pooler, and each idle connection may cost 64 KB. No client input may
exhaust the heap, because a node exits when that happens.

## Idle connections

A session holds no buffer, thread or plan while it is idle: network buffers return to the pool after
each message, plans belong to the node's cache, and one timer task exists only while a deadline does.

With 6,800 TLS connections on each of five nodes (`benchmarks/connections.sh 6800 50 10`), a
connection took 3,926 to 4,058 bytes of live heap and 15,125 to 19,112 bytes of native memory.

The same run showed 5.6 to 6.0 ms of process CPU for each login, which looked like a defect. That
figure included compilation and all background work, so it was dropped from the script. On one node
under `pgbench -C`, a login and one query took 13.2 ms in the first 5 s, 4.4 ms after 20 s, and 3.1
ms without TLS, on a busy host. The profile was flat: the TLS library had about an eighth, the
compiler another, and SCRAM's proof 4%. Nothing was changed. Key derivation runs only on the client.

## File descriptors

The default limit of 40,000 connections was above the process's limit of 20,000 files, so clients
could have kept the log from opening its next segment. Sockets now get at most three quarters of the
file limit, and are counted from accept, not from login.

## Long statements

A limit on message size was assumed to be enough, and is not. `PREPARE` of a 300,000-row `VALUES`
list, 1.8 MB of text, retained 134 MB, and one of a 900,000-item `IN` list retained 126 MB: two syntax
trees and a plan each. The parser's limit of 8 million tokens allows four times that in one statement,
and says nothing of several at once.

Charging by length would refuse a 60 MB string literal, which is cheap. So a statement over 16 KB
reserves 4 bytes for each character and 100 for each delimiter outside quotes, from a quarter of the
heap, while it is parsed and while it runs.

## What sessions retain

Limits for each session (10,000 statements, 256 MB, 1,000 portals) bound nothing with thousands of sessions.
`SessionMemory` gives a node's prepared statements, parameter values and cursor buffers an eighth of the heap.

Charging each session for its statements would refuse the main workload: 6,800 sessions with 21 statements of an
estimated 3 KB come to 430 MB, although the engine's cache gives them all the same 21 objects. So statements are
counted by reference, and a session pays 256 bytes for each. Cursor rows may take only the first half of the budget,
and then go to files, of which a node has at most 1,024.

## Many large values at once

Three nodes with `--memory 1g`, and 60 concurrent clients of a follower. Sixty writes that each returned 20 MB of
rows ended two nodes with an `OutOfMemoryError`: each buffered 8 MB, in a buffer that doubles, and then copied it.
No single limit was exceeded.

`LargeValueBudget` now makes a running statement reserve four times its largest value, row or chunk, from a quarter
of the heap. A write that cannot reserve its 8 MB streams earlier. A worker keeps its reservation until the client has
read the last chunk, so slow readers count. After the change no node exited in any of these cases:

| 60 clients at once, 18 MB values | Succeeded | The others |
|---|---|---|
| A literal in a query; a Bind value, for a read or a forwarded write | 4 to 7 | Connection closed by the message budget, or 53200 |
| `repeat`, on an event loop; the same on a worker that then sleeps | 21; 2 | 53200 |
| Computed or stored values as a result, read promptly or after 2 to 3 s | 2 to 5 | 53200 |
| 20 MB of small rows from a write | 60 | |

Not counted: the final reply of a write, up to 8 MB, while a client is slow to read it. It is in direct memory by then.
