# A window on open transaction blocks

- Area: Sessions and clients
- Decision: Each event loop keeps about 150 blocks open past the capacity, and more where a probe shows latency and not a queue
- Measured: On five machines at 1.3 and 4 times the capacity, 99% and 91% of it commit; before, 30-45% did at 4 times

## Problem

The [pacer](transaction-pacing.md) starts three blocks in each iteration of a loop. A start is cheap: the work follows a quorum round and the client's round trips. A loop that waits
for those iterates at once, and so empties its whole queue. With 2,400 connections on two loops, the median iteration took under 0.1 ms, and the open blocks of a loop swung between 27 and 1,078.
At READ COMMITTED with 34,000 connections on one host, every connection had a block open, and the median one took 1.7 s.

On five machines, the first queue to overflow was a follower's outgoing network queue of 2,000 packets, while its cores were 10 to 25% idle and nothing waited for a lock. Lost replies became
retransmissions, socket timeouts, logins, and then lock waits. No signal of the server's own queues would have seen that, so the limit has to follow the duration of the whole block.

## How many

Fixed windows on five machines of 8 loops, at four times a capacity of 27,000 to 29,000, with 48,000 connections:

| Blocks for each loop | 32 | 64 | 96 | 128 | 160 | 192 | 256 | 384 |
|---|---|---|---|---|---|---|---|---|
| Thousand writes a second | 11.5 | 15-17.5 | 19.7 | 21.5-23 | 26.1 | 25.8 | 24.8 | 22.7 |
| Dropped packets a second | 0 | 0 | 0 | 0 | 0 | 0 | 900 | 8,000 |

The guess had been 40. That committed 18,000 to 24,000, and refused 2,200 transactions of healthy nodes when a follower paused at the normal load.

## Options

| Option | Verdict |
|---|---|
| A fixed window | It caps distant clients and those with think time, at 152 for each duration |
| Shrink on the server's own signals: loop lag, the coordinator's queue, apply lag | Not built. It misses the network and the clients |
| Shrink when blocks exceed their shortest duration | Not built. A slower application, disk or zone looks the same, and would be throttled for good |
| **The same, with a probe that halves the limit** | Chosen. Time in queues halves with it, and latency does not |

The limit is 48 plus 1.5 times the blocks that the latency accounts for, and at least 152; at least 224 until a probe has shown a queue. Until then a block waits at most 1.3 s and is not refused.
Below 500 blocks on a node there is no window. Autocommit statements have none either: the coordinator paces them before their work.

## What went wrong

A discrete-event simulation, now `TransactionWindowTest`, found the first two. The real runs had only looked noisy.

- **Rounds of 100 ms oscillated between 170 and 1,500.** The blocks that end in a round report a limit of several rounds ago. A round now measures only blocks that started in it.
- **One loop's probe does not move a shared queue**, so that loop concluded latency and took the bottleneck from the others. Probes start together on the wall clock, a rising duration voids one, and only a clear
  result raises the latency. Over 12 seeds with eight loops that became busy 100 ms apart, a loop had 353, 241, 178 and 163 open in successive 5 s. With 10 ms it had 199 and then 160. Skipping the held round to align the probes better gained nothing.
- **Random refusals hit the same clients**, for up to 20 s. Serving a refused session first would, by calculation, cause four times the refusals. Its retry keeps its position instead, and goes first once it is overdue.
- **The wait for the start used up the later deadlines.** A block that had waited 1.6 s had 0.1 s at its commit, and [a batch](bugs/kc11-batches-starve-in-overload.md) as little for its rows.
- **The load generator's fair `Semaphore`** woke clients one after another, and understated a capacity as 11,800.

## Hot rows at READ COMMITTED

The busiest row gets 1.2% of the writes, and is held across a client round trip. Whatever it cannot serve is retried for 30 s, so the retries accumulate. With the window alone, five machines fell to 8,600-11,000 writes a second:
3,000 waiters held their other rows and the coordinator's 4,096 permits for 1.7 s each. In an overload, a waiter behind eight others is now refused after 0.25 s, [once 250 wait in all](bugs/think-time-refuses-row-waits.md).
That alone makes the retries faster. Letting them yield to other blocks was not enough: after a burst, 520 refusals a second kept the cores busy and the row slow. They now have a window of four for each loop.

## Results

Five machines, 34,000 pgjdbc connections with `socketTimeout=1`, one run each, before the minimum of 224 and before waits for a batch's claim had a deadline. Neither level had an election.

| Level | Capacity | Offered: committed | Longest request, s | After the burst |
|---|---|---|---|---|
| Default | 23,000 | 35,000: 22,900; 108,000: 21,000 | 2.4-2.6 | Normal in 3 to 4 s; 13 and 0 client timeouts |
| READ COMMITTED | Not found: 12,000 already exceeds the busiest row's | 22,000: 15,000; 70,000: 12,500 | 1.8-**3.2** | **Not normal**: the busiest rows' transactions fail after 30 s |

The same build with switches, on six cores of a busy host, of which the clients have two. Four followers have one loop each. Each figure is writes a second over 8 to 10 s at an offer of 7,200. They differ by up to a third between runs.

| Bottleneck | Closed loop | With the changes | Without |
|---|---|---|---|
| The nodes' cores; READ COMMITTED, `--hot-percent 60`, 3,000 connections | 2,477; 1,916 | 2,314; 2,319 | 1,581; 2,011 |
| The coordinator's core; 5,000 connections | Not valid | 2,030 | 1,092 |
| The clients, on one core | Not valid | 2,291 | 2,458 |

Those two closed loops still carried the backlog of the run before. Only the fixed windows were measured by themselves. The commit 43aec281 has no switches; they were not kept.

The final build ran `freight.sh overload` twice at READ COMMITTED, with 4,000 connections, one loop for each node, and clients on the same six cores, at a load average of 50 to 70.

| Shipments | Capacity before and after the bursts | Committed at 1.3 and 4 times the first | Batches in 15 s | Longest request, s | Data |
|---|---|---|---|---|---|
| 200,000 | 1,324; 1,798 | 1,127; 1,701 | 2; 1 | 2.5, but **4.5** before the bursts | **Not checked** |
| 800,000 | 1,865; 2,952 | 2,186; 2,059 | 14; 8 | 2.5 | The invariants held |

Against the later capacity, that is 62 to 94%; the host's speed drifted too much to tell. The first run's cold cluster did not carry its warm-up of 600 writes a second: 3,660 connections failed, and eight
uncertain commits outlasted their clients' 30 s, which ended the script before its check. The cause was not traced, and no run without the window was made. The second warmed up at 300, and was normal 5 s after each burst.

With [idle clients](bugs/window-throttles-think-time.md) leaving the window, five machines committed 22,400 to 24,100 of a capacity of 24,200 in three trials at four times that, at the default level. The longest request took 2.4 s, and the cluster was
normal after about 4 s. In three pauses of a follower, healthy nodes' clients waited 1.7, 2.7 and 1.2 s. A third run on six cores at READ COMMITTED committed 1,447 and 2,547 of 2,290, with one batch in each burst and a request of **3.02 s**.

## What stands in the way

- **READ COMMITTED.** A refused transaction of a hot row is still there after the burst, and its row serves it no faster. Thousands of such sessions also get a refusal every 2 s, which cost a fifth of the throughput on five machines.
- **Slow clients fill the window.** While clients log in after a follower's pause, the healthy nodes held blocks for 1.0 to 1.8 s with idle cores, and their clients waited 2.0 to 2.2 s instead of 1.2 to 1.6. Blocks with [idle clients](bugs/window-throttles-think-time.md) have
  left the window since.
- Loops that become busy 100 ms apart converge slowly. The test of sharing failed with that interval after d960e542, which changed it to 10 ms. The old case is back, as expected to fail, and [five rules did not fix it](bugs/window-probe-misreads-rising-load.md).
- With 400 ms of latency before a full bottleneck, the probes leave 80% of the capacity in the simulation.
- With under four loops that serve clients, fewer than 500 transactions reach the coordinator, so waits for rows have no deadline. One took 3.1 s.
- The figures for 34,000 connections on one host were not repeated with the final window. A prototype with a minimum of 40 committed 18,500 at the default level, and 13,800 against 10,600 without it at READ COMMITTED.
