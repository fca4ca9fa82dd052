# Scaling out with learners

- Area: Benchmarks
- Decision: Keep one log, and run sessions on learners
- Measured: With two cores for each node, six learners raise writes from 12,189 to 17,063 a second, and reads from 53,016 to 142,896

## Problem

The target is 100,000 ledger writes a second over 150,000 connections, on five voters and ten learners. In [their only trial](five-machines.md#after-local-execution),
learners added nothing, and nothing was profiled.

## One host

`benchmarks/learners.sh` on 32 cores: two for each of eleven nodes, and ten for pgjdbc. One round gave 12,189 writes a second without learners and 17,063 with six.
The coordinator then used 1.1 of its two cores, each other node 1.25, and the clients 8.2 of their ten. So this host runs out of client cores before any node is saturated.

## The question for separate machines

One host cannot load the coordinator beyond about 20,000 writes a second, and its loopback hides the cost of sending the log to 14 nodes.

1. Does throughput keep rising with 0, 5 and 10 learners of 8 cores, to 50,000 writes a second over 100,000 connections? If not, which thread or link is the limit?
2. What does the loss of a zone cost at that load?
3. With 34,000 connections on five voters at 12,000 writes a second, do the clients of a killed node wait under 3 s when their logins have cores of their own?

The smallest cluster for that is 15 servers, and eight client machines of 8 cores: pgjdbc needs about 500 µs for each write.
