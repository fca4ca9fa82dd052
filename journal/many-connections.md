# 34,000 connections through a kill

- Area: Sessions and clients
- Decision: Clients keep off the coordinator, and the load generator has few carrier threads
- Measured: The longest delay in a kill from 7.3-12.5 s to 0.6-0.7; the load generator from 11.1 cores to 7.3

## Problem

With 34,000 pgjdbc connections at 12,000 writes a second, a kill of the coordinator delayed clients for 7.3 to 12.5 s, mostly for the logins of its 6,800 clients.
On small heaps the collectors took six cores, and the load generator took 7.5 or more.

All figures are from `benchmarks/freight.sh` on a quiet 32-core host, with a million shipments, the default `--memory`, and 12 s after a warm-up of 36 to 44 s.
A line is one run. A compaction or the compilers move a p99 by tens of milliseconds in so short a run, so the range of most single seconds is given too.

## Keeping off the coordinator

| Option | Verdict |
|---|---|
| A cheaper login | Not possible: two thirds are [the driver's](reconnect-storm.md#not-built) |
| The coordinator refuses every login | Rejected. A client with one host, or asyncpg, could not connect |
| **A client asks to be refused, by `quorate.avoid_coordinator`** | Chosen. The refusal precedes SCRAM, but follows TLS, so the wrapper remembers it for 5 s |
| A switchover by the count of all sessions | Rejected. It would move coordination away from clients that chose the coordinator to save a hop |
| **A switchover by the count of sessions that asked** | Chosen, as a rule of `SwitchoverPolicy`. It tries only the drains of up to 0.1 s, since nobody configured it |

Two kills then had longest delays of 578 and 701 ms, write outages of 172 and 158 ms, and one 40001 each.

## The load generator

| Client processes | Their cores | Write p50, p99 in ms | p99 of most seconds |
|---|---|---|---|
| ZGC, 32 carrier threads each | 11.1 | 24.9, 169 | 70-200 |
| **ZGC, 5 carriers** | 7.3 | 10.6, 50 | 25-70 |
| The parallel collector with huge pages, 5 carriers | 7.1 | 11.5, 182 | 22-60 |
| The same, with one platform thread as the poller, and G1 on the nodes | 7.1 | 8.8, 159 | 19-37 |
| The same as the third, with 8 carriers, in a kill | 7.8 | | 20-50 |

Idle carriers spend their time waking each other. `freight.sh` now uses 6. Huge pages were the guess, as a client's heap is 1.7 GB for 17,000 connections, but they gained 0.2 cores,
and that collector pauses for 130 to 170 ms.

## The collectors

The guess was that sessions are too large. A follower with 3,400 connections has 108 MB of live heap in all, and a coordinator with 17,000 forwarded sessions 139 MB.
At the default heap the five collectors take 0.3 cores. The six cores were measured in a backlog, on a 3 GiB heap whose soft limit of 0.9 GiB the open transactions probably exceeded;
at the default heap, the [worst overload](overload.md#results) costs 0.9. No default was changed. G1 had a lower median above, and paused for 14 to 23 ms.

## Wake-ups

The nodes' event loops take 12 cores, or 110 µs for a round trip, against about 75 in a closed loop. At 45% utilization nearly every request wakes a thread.
One warm cluster had its threads and affinity changed every 6.5 s. Compaction ran in most windows, and its cores are in parentheses.

| Cores | Threads for 6 loops, and their pause | Loops' cores | p50 | p99 of five seconds |
|---|---|---|---|---|
| Shared | 6, blocking | 13.1 (0.2); 12.0 (1.0) | 12.1; 10.9 | 22-41; 21-63 |
| | 4, 150 µs | 12.3 (1.0) | 10.4 | 22-25 |
| | 3, 150 µs | 10.9 (2.3) | 9.8 | 19-24 |
| | **4, 400 µs** | 10.8 (1.5) | 9.5 | 17-21 |
| 9 for the clients, 23 for the nodes | 6, blocking | 12.8 (0) | 11.7 | 21-34 |
| | 4, 150 µs | 12.4 (0.8) | 12.0 | 20-35 |
| 9 for the clients, 5 for each follower | 6, blocking | 12.2 (0.9) | 22.4 | 40-59 |
| | 4, 150 µs | 11.7 (0.6) | 10.4 | 18-28 |
| | 3, 150 µs | 10.5 (0) | 6.8 | 14-20 |

So [loops that share threads](shared-loops.md) now also apply to six loops, once a node has 1,000 connections. With few connections, a pause would limit the throughput.
Two guesses were wrong: that affinity would save CPU by keeping the caches warm, and that the batch makes the p99. Without batches, blocking loops had 20 to 36 ms.

The policy that chooses those threads was not run on the quiet host. On 16 cores of a busy one, with 8,000 connections and 5,000 writes a second, a follower went down to two or three threads.
In that run a pause of the coordinator delayed no write or read by over 1.7 s, and the batch by 2.6 s. Coordination returned to the paused node after 21 s; that second had a p99 of about 140 ms, like those around it.

## Remaining bottlenecks

1. **The event loops**, at 11 of 24 cores. Everything else that takes a core, such as a compaction, then raises the p99 past 25 ms.
2. **The load generator**, at 7 cores. Each read costs a failed `read`, an `epoll_ctl`, a timer and a wake-up of its virtual thread.
3. **The death of a follower**, or of a coordinator that has clients, still brings thousands of logins. Neither was measured again, nor was a pause at full size.
4. **The queues' deadline** of 2.5 s is above the goal of 2 s for a request.
