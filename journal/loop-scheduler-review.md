# What the loop scheduler gains

- Area: Sessions and clients
- Decision: Sharing stays. Pinning stays only for nodes of up to four cores. Each has a switch
- Measured: Sharing saves a quarter of the loops' CPU on one host. Pinning lowers the p99 by a third with four cores, and gains nothing with eight

## Problem

A design review asked to make [shared loops](shared-loops.md) and [pinning](loop-affinity.md) opt-in. Pinning had been adopted on three windows of 2 s whose ranges overlapped, and the policy of sharing had few runs against none.

## Method

A temporary build read its switches from a file, so that one warm cluster ran both variants. Alternating the whole cluster failed: steal swung from 1 to 41% between windows, and hid the effect of pinning.
So two followers were pinned while the other two were not, each with its own clients, and the pairs swapped in each window. Steal and the coordinator's state then affect both alike.

## Pinning

Five nodes with four cores each on a 32-core virtual machine, 300,000 shipments, and 96 pgjdbc clients for each follower. A window is 4 s, and its steal mostly under 2%. Every acknowledged transaction was stored.

| Load | Figure of two followers: median (range) | Pinned | Not pinned | Windows that pinning won |
|---|---|---|---|---|
| 16,000 writes a second | p99, ms | 16.0 (12.3-83.2) | 23.5 (18.2-100.4) | 16 of 16 |
| | p50, ms | 6.5 (5.5-7.7) | 7.1 (6.1-9.9) | 12 of 16 |
| Closed loop | Writes a second | 12,018 (9,793-12,846) | 10,908 (7,948-11,945) | 9 of 9 |
| | p99, ms | 28.4 (24.8-38.4) | 32.9 (30.1-45.5) | 7 of 9 |

The closed loop's first seven windows gave no report. The pairs share hot rows, and the coordinator's own setting did not vary.

On five machines of eight cores under 34,000 connections, the same comparison ran once each way. At 5,800 writes a second on each follower, pinned loops took 2.95 to 3.06 cores against 2.40 to 2.73.
They waited less for a core, but statements took 5.7 to 7.6 ms against 5.4 to 7.9, and commits 19 to 24 against 18 to 23. Saturation was not compared.

So only a node of up to four loops pins by default. The two tests also differ in their network, whose interrupts a pinned loop cannot avoid, so the number of cores may not be the cause. Four cores on a machine of their own were not measured.
`StarvationDetector` only limits the harm of the lower priorities, and stays with them. It was not measured by itself.

## Sharing

Five nodes and 34,000 connections on the whole machine, at 12,000 writes a second with `benchmarks/freight.sh steady`. Windows of 12 s alternated, at 0.1% steal or less.

| | Shared | A thread for each loop |
|---|---|---|
| The loops' cores | 10.0, 9.5, 9.4, 9.2 | 12.8, 12.4, 12.3, 12.2 |
| All cores, the clients' included | 21.3, 19.7, 20.3, 19.4 | 23.6, 22.9, 22.9, 22.6 |
| Write p50, ms | 7.6, 7.2, 7.2, 7.0 | 10.1, 8.4, 8.1, 7.9 |
| Write p99, ms | 95, 17, 46, 16 | 94, 55, 63, 42 |

In the run that steal had overloaded, shared loops committed 14,300 to 16,300 a second at 7 to 18% steal, and separate threads 7,000 to 12,800 at 2 to 34%.
A node that does a third of its host's work never shares, so a dedicated machine of over four cores now runs neither mechanism.
