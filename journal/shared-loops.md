# Event loops that share threads

- Area: Sessions and clients
- Decision: Under CPU contention, a few threads poll all event loops
- Measured: From 22,500 writes a second to 26,500, or 32,700-34,000 with huge pages. Sized for latency, p99 at 12,000 a second from 400-1,150 ms to 12-58

## Problem

With local execution, five nodes on one 32-core host committed 20,000 to 23,000 spread ledger writes a second, and one
node that took all the clients committed 43,000. The same statements cost 650 µs of event-loop CPU instead of 300.

Each node has 14 loops, so the host ran 70, each a fifth busy. `/proc/PID/task/TID/schedstat` showed 170,000 wake-ups
a second, about one for each message, and the loops waited in run queues longer than they ran, with 18% of the host
idle. A follower's loops spent 23% of their time in `epoll_wait`, which is the context switch, and every switch between
two JVMs also replaces the code in the core's cache.

## Options

Thousands of writes a second, from windows of 6 s in one cluster for each row, with 384 and 768 clients.
A compaction in a window costs about 8%.

| Fixed number of loops | Writes | A follower's loops: cores, cores' worth of waiting, wake-ups a second |
|---|---|---|
| 14 | 23.2, 22.6 | 2.8, 3.3, 35,800 |
| 6 | 30.5, 30.9 | 2.6, 1.8, 16,500 |
| 4 | 29.2, 32.1 | 2.4, 0.7, 8,100 |
| 3 | 33.2, 36.1 | 2.3, 0.1, 4,100 |

| Option | Verdict |
|---|---|
| Divide the loops among the nodes of a host | The best spread figure, but a node that takes all the clients needs 13 cores, and a coordinator at READ COMMITTED needs 6 |
| Fill a few loops first as clients connect | Not built: a pool connects before its load is known |
| Move idle sessions between loops | Not built: a session's timers, forwarding stream and advisory locks belong to its loop. It would keep forwarded frames batched |
| Netty's auto-scaling chooser | Not built: it only places new channels |
| **Keep the loops, and vary the threads that run them** | Chosen |

## Design

A loop has an owner thread, taken by compare-and-set. Normally that is its own thread, which blocks in `epoll_wait`.
While sharing, the first few threads poll the loops in turn without blocking, and sleep 50 µs after a sweep that found
nothing. Nothing wakes them, so senders also save their `eventfd` writes and interrupts. No channel is registered again,
and the code on the loops is unchanged.

Every 200 ms, `ThreadCountPolicy` reads the threads' time on cores and in run queues. Sharing starts when they wait half
as long as they run, and ends when the load or the contention does. It uses at most half of the threads: with 8 loops on
6 threads, some sessions would get half the service of others.

## Results

| Thousand writes a second, one window each | Spread | Spread, READ COMMITTED | All on the coordinator | 32 clients |
|---|---|---|---|---|
| A thread for each loop | 22.5 | 13.0 | 43.3 | 7.5 |
| Shared | 26.5 (steal 3.6%) | 19.6 | 38.0 | 7.3 |
| Shared, with huge pages | 32.7, 34.0 | | | |
| Three fixed loops, with huge pages | 29.6 (steal 3.4%), 32.5 | | | |
| Shared, with huge pages, sleeping 250 µs | 32.8 | | | |

## What went wrong

- The first policy added one thread in each sample, so a node that suddenly took all the clients needed a second to get
  its threads back. That is the likely cause of the 38.0 above. Saturated threads now grow by half.
- On a host that other programs overload, fewer threads only get a smaller part of it. The policy now stops sharing for
  3 s if the contention stays.
- **The policy was tuned on one host, and harmed five machines.** There, interrupts and steal made threads wait too, so a coordinator
  shrank to two. They then ran 83% of the time and were queued for the rest, which never counted as saturated, and a
  failover at 12,000 writes a second carried about 7,000. A process that does a third of its host's work now never shares.
- **It harmed five nodes on one 8-core host too.** With 64 clients on one follower, a build that never shares was faster in three of four
  pairs of 10 s runs: sysbench by 20, -5, 23 and 15%, and order entry by 9, -9, 34 and 39%. A node with 8 loops or fewer now never
  shares. Nothing between 8 and 32 cores was measured, nor these two workloads on 32.
- A thread that stopped sharing could block in `epoll_wait` just after sharing restarted, when another owner had already
  run its wake-up task. It now checks again while it owns the loop. This was found by reading, not by a test.

## What is left

Each loop still has its own forwarding channel, so 56 channels carry about one frame in each send. The coordinator's
loops take 4.8 to 5.2 cores, against 3.6 with four fixed loops.

## Sizing for latency

The policy above was tuned in closed loops, where saturated threads cost nothing. At a fixed 12,000 writes a second over 34,000 connections, it was the
unexplained p99 of hundreds of milliseconds on a host that was a quarter idle.

| Policy | p99 before the kill, ms | Host |
|---|---|---|
| Threads at 85%, saturation judged by CPU time | 404-1,147 | Quiet |
| Threads at 80%, and growth when no poll finds the loops idle | 176-709; 49-1,252 | Quiet |
| The same, without polling the loops of other threads | 414-1,481 | 3% steal |
| Four loops, no sharing | 28-54 | Quiet |
| **Threads at 55% of the recent peak** | 18-58; 12-52; 12-37 | Quiet |
| Six loops, no sharing | 18-45 | Quiet |

Each cell is one trial's range over ten seconds. From the fourth row on, the load generator also had its optimizing compiler.

- **CPU time hides saturation.** Under steal, a node stayed on one thread that ran 90% of the time, and its queue grew for 20 s. A backlog is now a sample in which no
  thread found all loops idle.
- **Shrinking to the limit oscillates.** Each cycle built a backlog for one sample of 100 ms or more.
- **The longest queue sets the longest wait.** With 13 threads, two of 14 loops got half the service, so the assignment now rotates. Forwarding channels took their
  loops in turn with logins, and so at random in a storm; they now have their own turn.

The 55% target came together with a pause of 150 µs instead of 50, and followed samples of 100 ms instead of 200 and the removal of the 3 s back-off. None was measured by itself,
and the rotation and the channels' own turn showed no gain.

Six fixed loops were first rejected, because a node that takes all the clients of a host needs 13 cores. Then four alternating pairs of failovers at under 1% steal gave longest waits of
3.7, 3.2, 4.2 and 3.1 s with 14 shared loops, and 2.6, 2.5, 2.4 and 2.2 s with six. The 3 s are a promise, so **members with one host name now divide a large host**. The cost to a node
that takes all the clients was not measured. Three more trials with six gave 3.6, 2.3 and 2.3 s, and closed loops gave 24,200 to 27,800 writes a second with 35% of the host idle, against 28,100 to 31,400 on another
host with 14: the coordinator's six loops are probably the limit. Why six are better is not known; fewer forwarding channels, and fewer starts by the pacer, are the candidates.
Sharing now applies only to a node with nine loops or more, beside other programs or on a host of 45 cores or more. It also applies to [a node with 1,000 connections](many-connections.md#wake-ups).

## Sharing on a large host

Five nodes with six loops each and pgjdbc shared a 32-core host with 3 million shipments. Switches forced the number of threads in a warm cluster. Each figure is one window of 5 or 6 s, with up to 5 cores of steal.

| Load | Threads of a follower and of the coordinator | Writes a second | The loops' wait for a core, in cores: followers, coordinator |
|---|---|---|---|
| 1,000 connections in a closed loop | 6 and 6, blocking (before) | 16,597 | 6.9, 1.4 |
| | 4 and 5, polling | **22,469** | 2.2, 1.3 |
| The same at READ COMMITTED | 6 and 6 | 9,397 | 6.2, 1.5 |
| | 4 and 5 | **13,631** | 2.4, 0.8 |
| 34,000 connections at a fixed rate | Polling, and 6 blocking | 12,000; p99 of a second 104 ms | 1.5, 1.2 |
| | Polling, and 3 | 12,000; 55 ms | 0.9, 0.3 |

The policy had three gaps. A node needed 1,000 connections of its own, so a coordinator never shared. A saturated node asked for six threads, which ended the sharing just when it gains most.
And sharing ended once it had removed the contention. On a host with three cores for each loop, 200 sessions now suffice, forwarded ones included, and sharing lasts as long as the load.
The policy itself then gave 20,048 writes a second, and 13,143 at READ COMMITTED, in one run of 8 s each at 7% steal. Fewer than 250 connections for a node were not measured.

A pause of 100 µs instead of 400 lowered the p50 from 10.4 to 7.4 ms on a faster host, for 0.9 cores more and the same p99. A target utilization of 80% was worse in two pairs on the slower one. Neither was kept.
