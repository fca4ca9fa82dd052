# Where the time goes: the second run at full size

- Area: Sessions and clients
- Decision: Bound what a node has in flight, because its network queue fails before its CPU does. Next, make the clients' logins cheaper
- Measured: A follower's pause of 5 s delays healthy clients for 1.1 to 3.3 s and its own for 3.3 to 7.1, against 14.9 in [the first run](full-size.md). At four times the capacity, 87 to 98% of it commits, against 30 to 45%

**No data was lost, a storm of logins no longer spreads with stock pgjdbc, and an overload no longer collapses. The three seconds are still missed** by a silent follower's own clients, and by all clients of the wrapper.

## The questions for separate machines

One host cannot answer them: its nodes and 34,000 clients compete for the same cores, and its round trips are a hundredth as long.

1. At 1d907683, who times out in a follower's pause, kill and cut-off, in the coordinator's pause and past the capacity? Why, and in which order?
2. Does a bound on each node's open transactions, or on its handshakes, keep its network queue from overflowing? Which bound?
3. With the first fixes, which faults and overloads still miss their limits, with stock pgjdbc and with the wrapper, and why?
4. Does the final code keep the limits, in three trials of each fault and overload, and is its data right?

## Method

The job and the commands are those of the first run: five servers of 8 cores, 110 million shipments, and eight client machines of 6 cores with 34,000 connections, which offer 12,000 writes a second.
Server settings are the defaults, apart from `--memory 20g`. The clients' heap is now pre-touched, since its growth took a quarter of their CPU in a first storm.

- `--host-timeline` gives each wait to the node on which it began. *Own* is the faulty node's clients, and *healthy* all others. A `rebalance` phase spreads the clients again between trials.
- The loss of five cores is five real-time busy loops for 3 s. The guest can schedule around those, so it is milder than steal.
- Questions 1 and 2, question 3 and question 4 each had new machines, whose capacities were 28,000, 23,000 and 24,500 writes a second. **Figures from different sets do not compare closely.**
- **Steal could not be avoided.** One set of older machines with up to 29% was given back unused, and client machines were replaced six times before the last trials. It then appeared on others. A busy loop does not show it; a loop of short sleeps does.

## The causes, at 1d907683

The first run inferred that logins starve a node's event loops. **That was wrong.** These are from CPU profiles, the threads' CPU times and the kernel's counters.

| Event | What happened, in order |
|---|---|
| A pause of 5 s, with 11,200 sessions on each of three followers | At 2 s, 1,300 logins a second reach each survivor. It keeps 11 to 20% idle, handshakes take 0.4 cores, and requests wait under 0.8 s. At 3.5 s **its outgoing queue of 2,000 packets overflows**, and retransmissions rise from 1 to 14,700 a second. At 5 s its clients time out, and `--reconnect-idle` adds a burst of validations. Own 10.7 s, healthy 8.0 s, 1.93 logins for each session |
| The same, with four even followers and little steal on the survivors | No drops. Own 4.4 s, healthy 1.6 s, 1.00 logins |
| A heal after 20 s | The departed clients' FINs arrive with their retransmissions, over 12 s. In the first second, 455 waiting local transactions go on forwarded and take row locks. Healthy 10.3 s |
| A follower with 60% steal for 4 s | It finds itself slow, ends all sessions within 2 s, and is well again 6.5 s later. Waits of 14 to 24 s, three times |
| The coordinator's pause | 1.7 s, and the switchover back succeeded. The first run's 16 s did not recur |
| 1.3 times the capacity | Up to 16,000 drops a second on a follower, with almost no refusals or lock waits. 22,300 to 29,000 writes a second, and waits of 8 s |
| 4 times | Drops at 2 s, timeouts at 4 s, logins at 6 s, and lock waits only at 8 s. 8,100 to 13,600 writes a second with 10 to 25% idle, and waits of 36 s |

Each value of these two bounds had one or two short trials. [The window](transaction-window.md) and [the limiter](login-limiter.md) have the decisions.

| Open transactions for each loop, at 4 times the capacity | 32 | 64 | 128 | 160 | 192 | 256 | 384 |
|---|---|---|---|---|---|---|---|
| Writes a second | 11,500 | 16,000 | 22,000 | 26,100 | 25,800 | 24,800 | 22,700 |
| Drops a second | 0 | 0 | 0 | 0 | 0 | 900 | 8,000 |

An estimate of 50 for each loop, from the latency at the normal load, was three times too low. With 16 handshakes for each loop, a node admitted 550 logins a second and own clients waited 7.9 s. 32 admitted up to 950, and 64 and 128 up to 1,300.

## Where the time goes

This is 8f69ac8e, over 30 s. With eight machines, the 90th percentile is the last one.

| Work | Limit, and how it was counted | Half of the client machines | The last | Why |
|---|---|---|---|---|
| A typical write | 28 ms: nine client round trips, three internal ones and a sync, at the first run's idle times | 53 ms (first run: 66) | 101 ms (92) | The last lost 45% of its CPU to steal. The next took 58 ms |
| The slowest 1% | The same | 138 ms (400) | 229 ms (645) | The same machine |
| The load | Not counted | | 307 s (274) | `shipment` alone; the other tables took at most 191 s |

| Share of all cores' time | User | Kernel, mostly sending | Disk wait | Steal | Idle |
|---|---|---|---|---|---|
| The four followers | 25-31% | 27-29% | 0% | 1-6% | 36-43% |
| The coordinator | 26% | 24% | 1% | 10% | 39% |
| The clients | 7-10% | 18-21% | 0% | 0-45% | 29-74% |

A write takes 1.9 times the limit, and still mostly waits for round trips. They take 3 to 6 ms between servers under load, a commit 12 to 14 ms and a sync 0.5 ms. A follower's process uses 2.7 to 3.1 cores.

## Faults

Each cell lists every trial. Times are the longest wait in seconds, on the worst client machine, and bold misses the limit: 2 s for healthy clients, under 3 s for own ones, and 1.1 logins for each session.
Steal is the mean of the worst server and of the worst client machine. The code is 8f69ac8e, or 0231e187 where marked †, which also releases the permits of idle clients.

| Stock pgjdbc | First run | Healthy | Own | Own, median machine | Logins | Steal, servers; clients, % |
|---|---|---|---|---|---|---|
| SIGKILL of the coordinator, and the switchover back | 1.6 | 1.2, 1.4, **4.8** | | | 0, 0, **1,407** in all | 11, 27, 39; 43, 28, 24 |
| Its pause of 5 s, and the switchover back | 16.1 | **2.3**, 1.3, 1.5 | | | 0 | 17, 9, 27; 38, 21, 46 |
| SIGKILL of a follower | 3.3 | 0.6, 1.0, 1.2 | 1.5, 2.7, 2.3 | 1.3, 2.1, 2.1 | 1.00 | 6, 13, 8; 25, 35, 32 |
| It loses 5 cores for 3 s | 5.7 | 0.3, 0.7, 0.3 | 1.6, 2.0, 1.8 | 1.6, 1.8, 1.7 | 0 | 4, 23, 6; 38, 51, 46 |
| Its pause of 2 s | 4.7 | 2.0, 1.4, 0.7 | **5.4, 4.3, 3.3** | 3.3, 3.8, 3.0 | 0.57-0.65 | 8, 11, 9; 52, 49, 40 |
| Its pause of 5 s | 14.9 | 1.6, **3.3**, 1.1 | **4.8, 7.1, 3.3** | 3.7, 3.4, 3.2 | 1.00 | 10, 8, 8; 42, 51, 23 |
| The same † | | 1.7, **2.7**, 1.2 | **5.2, 4.9, 3.8** | 4.6, 4.6, 3.5 | 1.00 | 13, 12, 10; 36, 33, 38 |
| Its cut-off for 20 s | 5.1 | 1.5, 1.5, 0.8 | **4.5, 5.0, 4.0** | 3.0, 3.7, 2.5 | 1.00 | 3, 14, 8; 50, 50, 44 |
| The heal | 6.7 | 1.8, **10.9**, 0.6 | | | 0, **2,832**, 0 in all | 25, 47, 37; 55, 29, 41 |

The 4.8 s and the 10.9 s were the clients of another follower, which had up to 68% and 57% steal. The latter ran on into the rebalance. The first killed follower had 4,900 sessions, and the others about 8,500.
The script requested each switchover back after 20 to 26 s, and all six succeeded.

| The wrapper † | Healthy | Own | Logins | Steal, servers; clients, % |
|---|---|---|---|---|
| A follower's pause of 5 s | **6.6, 5.5, 4.4** | **8.8, 6.4, 6.4** | 1.00-1.03 | 15, 15, 17; 38, 34, 24 |
| Its SIGKILL | **7.9, 4.0, 22.5** | **5.9, 4.6, 13.4** | 1.00-1.08 | 20, 18, 10; 18, 20, 53 |
| Its cut-off, once | **10.8** | **12.2** | **1.32** | 51; 20 |
| The heal, once | **3.2** | | 12 in all | 42; 32 |

The wrapper's rebalance reconnects every client. At 1,900 logins a second it delayed clients for 5 to 16 s and left the nodes uneven, so only the first pause began from an even state, and the last kill began in such a delay.
At 5e5a0c2b, on quiet machines, a first pause took 3.9 s and 5.8 s. **Not run with the wrapper:** the pause of 2 s, the loss of cores, and two cut-offs.

## Capacity

The capacity is the best closed loop on the same 34,000 connections: 24,900 writes a second, and 24,200 †. A burst lasts 14 s, and its end cancels the arrivals that have not started.

| Offered writes a second | Committed, % of the capacity | Longest wait in a node, s | Longest wait of a client, s | Client timeouts |
|---|---|---|---|---|
| 35,000 | 96, 96, 85; 93 † | 2.7 | 5.4, 5.7, 8.7; 10.5 † | 0, 61, 363; 183 † |
| 108,000 | 92, 89, 87; 98, 91, 98 † | 2.6 | 6.2, 6.0, 5.2; 4.9, 5.0, 5.5 † | 221, 2,208, 46; 3, 144, 25 † |

There was no election, and no transaction failed. Throughput was normal 4 to 5 s after a burst, and the last long wait ended within 7 s. Of 14 batches, 7 to 13 committed during a burst and the others after it.

**READ COMMITTED had one trial of each**, of 12 s, beside the checksum's scan and with up to 35% steal. Its hottest row is locked across client round trips, so 12,000 writes a second are already an overload.
Closed loops committed 2,600, 4,400 and 6,000 a second at a concurrency of 200, 400 and 800; no peak was found. Offered 9,000 and 28,000, it committed 8,400 and 12,300, with no election and at most 2.6 s in a node.
**It was not normal 7 and 9 s later**: clients were refused for up to 33 s, and 2,822 transactions failed.

## Data

| Run | Acknowledged, each looked up | Stored | The eight invariants | The five checksums |
|---|---|---|---|---|
| Question 3, 5e5a0c2b | 10,177,244 | 10,177,244 | Held | Equal |
| Question 4 | 19,022,346 | 19,022,346 | Held | Equal, before the trials at READ COMMITTED |

The index check of `quorate verify` was not run. The run of questions 1 and 2 had no final check. At 1d907683 its clients gave up on 181 uncertain commits in the fourfold overload, and missed no acknowledged one.

## What stands in the way

1. **Stock pgjdbc needs 2 s to leave a silent node**, which leaves 1 s for a login and a transaction. With quiet, warm clients those take 1.2 to 1.5 s. Over TLS 1.2 it leaves after 1 s, and own clients waited 4.4 s and then 3.0.
2. **Logins are bound by the clients' CPU.** In one pause, six machines with at most 21% steal waited 3.2 to 3.5 s, and the two with 39% and 55% waited 5.7 and 7.1. A JVM's first storm costs 1 to 2 s more, in which its compiler takes up to a core.
   A fifth of the attempts complete a handshake with the coordinator, only to be refused.
3. **The wrapper's logins slow its other clients.** pgjdbc gives each timed login a thread, and healthy nodes fell to half of their rate with 25 to 45% idle. They then held new transactions for up to 1.8 s, probably because slow clients filled the window.
4. **A follower with about 50% steal is not found slow**, but drops packets, so its clients time out.
5. **A restarted follower is slow for about 40 s.** Given 8,000 sessions during its warm-up, it delayed them for 4.7 s, and for 7.4 s in the next fault. So the trials above kill followers last.
6. **At READ COMMITTED a hot row bounds the whole mix**, and its refused transactions outlast a burst.
