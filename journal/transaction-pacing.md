# Pacing the start of transactions

- Area: Sessions and clients
- Decision: An event loop starts a few transactions in each iteration
- Measured: Nothing by itself; it keeps open transactions short in a backlog, and bounds the queue

## Problem

After a failover under 34,000 connections, 13,000 to 33,000 transactions were open at once. An event loop serves every ready socket in
turn, so each of a transaction's ten round trips waited for all the others. A `FOR UPDATE` lock was then held for seconds, snapshots kept
every version alive, and no attempt got 53000: the coordinator's [admission gate](admission-control.md) counts transactions that are open
there, and most of a local transaction is not.

## Options

| Option | Verdict |
|---|---|
| A limit on the open transactions of a node | [Built later](transaction-window.md), with an adaptive size. A fixed one caps distant clients: 1,024 transactions of nine 50 ms round trips are 2,300 a second on an idle node. [A fixed limit failed before](admission-control.md#a-lower-limit-makes-it-worse) |
| A window on a loop's requests to the coordinator | Not built. The session's node cannot tell a queue from a lock wait, so one hot row would stop all its sessions |
| Refuse by the age of the oldest transaction | Not built. A refusal sends a client to the back, which lengthens the longest wait of a backlog that would have drained |
| **Start a few transactions in each iteration of the loop** | Chosen |

An iteration advances every open transaction by one request, and starts three blocks or sixteen single requests. A loop with time to spare
iterates at once, so the rate is unlimited, whatever the clients' distance. A saturated loop finishes as many as it starts, so only a few dozen
are open. There is no timer and no measurement. The same queue takes a transaction's first request on the coordinator, so requests of
transactions that hold locks go first there too.

- **One timeout for both queues and the gate.** A request carries its wait so far. Three separate timeouts could add up to 6.8 s. The later two queues still allow 0.4 and 0.6 s, so the worst sum is 3.4 s.
- **The clients of the failed node go first.** They have lost up to a second, and a login, before they join the queue. The first transaction of a
  session that begins within 3 s of an outage counts as having waited 1 s. Its gain was not measured by itself.
- **A paused process refuses nothing.** The longest iteration of a backlog counts for at most 200 ms. A cap on every iteration [stopped the clock in an overload](bugs/kc5-failover-in-overload.md).
- **A backlog of over 5 s shortens the timeout** from 2.4 s to 1 s. The queue is ordered by deadline, so new arrivals then pass older ones. Its gain was not measured, nor were other budgets than 16 for an iteration.

## Results

The steps are in [reconnect-storm.md](reconnect-storm.md#from-nine-seconds-to-under-three). **By itself, the pacer gained nothing on one host**: its first
trial was worse than the one before, because a node was stuck on [one thread](shared-loops.md#sizing-for-latency), and the pacer only turned that into 39,000
refusals. It also cannot help when the load generator is the bottleneck, which to a node looks like distant clients.

With it, a successor's loops run 10 to 50 ms behind while their queues are 0.5 to 1.7 s long, and the COMMIT of a transaction that holds a lock takes 30 to 70 ms.
