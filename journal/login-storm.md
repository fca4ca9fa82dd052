# Logins after the loss of a node with clients

- Area: Sessions and clients
- Decision: Open
- Measured: A login costs pgjdbc 3.6 to 5.6 ms of CPU, and the node 1.0 to 2.4 ms

## Problem

With 34,000 pgjdbc connections at 12,000 writes a second, the clients of a dead node wait [5.5 to 13 s on one host](whole-load.md), and
[7 to 17 s on separate machines](scale-out.md#faults). After the loss of a zone under 100,000 connections they wait 25 to 40 s, with up to ten elections.

## The questions for separate machines

On one host, the clients' 6,800 logins take about 30 CPU-seconds, and the load leaves them five cores. That alone explains 6 s, and hides the nodes' share.

1. With five voters and 34,000 connections, and enough client machines: where does the time go after a kill, and do the fixes bring it under 3 s?
2. With five voters, ten learners and 100,000 connections: which write rate holds, what silences the coordinator, and what does the loss of a zone cost?
