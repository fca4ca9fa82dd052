# The load generator's own threads

- Area: Sessions and clients
- Decision: `freight.sh` runs pgjdbc on a few threads that each poll their own sockets
- Measured: 34,000 clients at 12,000 writes a second take 4.0 to 6.1 cores, by host, down from 6.7

## Problem

The clients took 6.7 of the [whole load's](whole-load.md) 24 cores, which is 59 µs for a round trip. On 32 cores the JDK has 16 pollers, each a virtual thread, behind one
platform thread. With so many, nearly every reply woke that thread, then a carrier for the poller, and then another for the client. Each read also cost a failed `read` and an `epoll_ctl`.

## Options

Four processes with 8,500 pgjdbc connections each ran side by side against one cluster, on a 32-core host with 5 million shipments. Each cell has two windows, of 8 and 6 s.

| Client | Cores of the process | Median p50 and p99 of a second, ms |
|---|---|---|
| The JDK's scheduler, 3 carriers. This process also ran the batches | 2.1, 2.0 | 11.1 and 23; 10.2 and 21 |
| 2 carriers, `-Djdk.readPollers=1` | 1.5, 1.4 | 10.3 and 20; 9.5 and 20 |
| **2 loops that poll and run their clients** | 1.1, 1.1 | 10.5 and 21; 9.7 and 21 |
| The same under G1 with huge pages | 1.5, 1.2 | 10.7 and 29; 9.9 and 33 |

The loops slept 100 µs between polls in the first window, and blocked in the second. As two processes with three loops each, they took 4.8 cores at 100 µs, 4.0 at 300 µs,
and 4.1 when they blocked. Eight blocking loops took 5.3 to 6.1 cores on a slower host, and waited 1.5 in run queues.
So a loop with 1,000 clients pauses for 250 µs, and one with fewer blocks, since pauses would limit a closed loop. The driver, TLS, SCRAM and the statements are unchanged: pgjdbc only gets a `socketFactory`.

- **Logins stay on the JDK's scheduler.** One takes about 7 ms of CPU, for which a loop would delay all its other clients.
- **The prototype ran at most 64 tasks between polls.** In a backlog, each poll then reported the same thousands of sockets again, which took a third of the loop, and the backlog never ended. A loop now runs all tasks.
- **The first version deadlocked**, and a whole run committed nothing. Its virtual threads called `Selector.wakeup`, and so could queue for a monitor beside their own carrier. The JVM then wakes one waiter, which may be the one that needs the other. Only the carrier now uses the selector.
- **Four loops limit a closed loop** to about 11,000 writes a second where each request wakes a node's thread. `freight.sh` has eight.

## The lookup of acknowledged transactions

After ten minutes it had taken over 150 s. It sent 2,000 keys in a query, each process to the same node. Those are long statements, of which a busy node starts 20 a second, and there were about 4,000.
That is the probable cause; it was not reproduced at full size. A query now has 20,000 keys, and the queries are spread over all nodes. The comparison is the same.
After a run of about four minutes, stopping the clients, the lookup and the count took 16 s.
