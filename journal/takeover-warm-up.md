# Warming up a follower for its takeover

- Area: Replication and failover
- Decision: A follower runs writes on a scratch database at startup
- Measured: Median switchover gap from 180 to 114 ms, with noise as large

## Problem

A switchover should delay no transaction by more than 200 ms. In a series of six under load, clients
saw a gap of 50 to 60 ms when the successor had coordinated before, and of 140 to 165 ms when it had
not. The election took 13 to 41 ms in both cases.

The first guess was the just-in-time compiler. A class loading log of a new coordinator showed
something more basic: in the half second from its candidacy it linked 266 lambdas and loaded about
80 of our classes, most of them in the first 135 ms, and most in the binder, the DML planner and the
transaction layer. A follower runs none of that code.

## Options

1. **Load every class at startup.** It does not link lambdas, which are most of the cost. Not built.
2. **An ahead-of-time cache of the JVM.** It would cover the protocol and forwarding code too, and
   shorten startup. It needs a training run with a failover in every build, and is valid only for
   one JDK build, so a release archive could not carry it. Not built.
3. **Rehearse with a scratch cluster inside the process.** It opens ports and writes a log, at every
   start. Not built.
4. **Run 250 write transactions on a scratch database**, with a log in memory, on a background
   thread at startup. Chosen.

## Result

The longest gap between commits at the clients, in ms, for switchovers to nodes that had not
coordinated since their start. Five nodes, 40 clients, 800 writes a second, on 32 cores with a load
average of 25 to 36 from other work. The runs alternated, with three switchovers each; gaps under
50 ms are left out.

| Run | Without | With |
|---|---|---|
| 1 | 210, 216, 296 | 118, 84, 111 |
| 2 | 164, 172 | 116, 108, 111 |
| 3 | 188, 162, 150 | 237, 199 |

The median fell from 180 to 114 ms. The third run with the warm-up had the highest load average and
is worse than its counterpart, so the noise is as large as the gain. What remains is the first
election, the forwarding server and planning the application's own statements.

## A longer warm-up gains nothing

The next guess was that the optimizing compiler sets the recovery of p99. A second version ran prepared statements
from eight interleaved sessions through `LocalBackend`, with lock waits and both parameter formats. It is the commit
"Try a long warm-up through the prepared-statement path", which the next one removes.

Four switchovers to nodes that had never coordinated, at 4,800 writes a second on 18 cores with no steal, and with
class loading logged. The first of each run is left out, because one began with a backlog.

| Warm-up transactions | Write outage, ms | Longest latency, ms |
|---|---|---|
| 250 | 93, 94, 96 | 198, 157, 151 |
| 20,000 | 104, 110, 104 | 159, 158, 138 |

In both, p99 stayed high for about a second. An earlier comparison seemed to favor the long warm-up, but its first
trials began with a backlog of seconds on a cold cluster, and its second ones handed back to a warm node. The benchmark
now has an initial warm-up, and hands over to each node in turn.

## Rehearsing the election

The class loading log showed where a cold takeover goes: 20 ms in `Coordinator` and its collaborators before the first
heartbeat, and 12 ms in the queue library. On a host with a load average of 80, the first took so long that the voters
gave up on their candidate, and a second term was needed. `ElectionWarmUp` now runs three terms among three state
machines in memory at startup. Its gain was not measured by itself.

## The long warm-up at full load

The same two versions on 32 cores at 12,000 writes a second, four switchovers to cold nodes for each line. The lines
ran on different hosts, so they are not an alternating comparison.

| Warm-up transactions | Client | Longest latency, ms | Recovery of p99, s | Steal |
|---|---|---|---|---|
| 250 | One statement to a round trip | 395, 241, 445, 232 | 4.4, 2.7, 5.5, 3.6 | 0.7-1.9% |
| 250 | The same | 620, 371, 338, 318 | Over 7, 4.5, over 7, 4.1 | 0.1% |
| 30,000 | The same | 316, 201, 181, 173 | All over 7 | 0.6-1.9% |
| 250 | Pipelined | 275, 129, 87, 115 | 2.9, 2.0, 1.5, 1.7 | 6.3, then 0.6-1.8% |

So "gains nothing" was wrong at this load: the first backlog is about half as long. The recovery was no better, though,
and a warm-up with its own statements may leave the compiler a profile that slows the real ones. It stays out until that
is measured. A cold successor carries a third of the load after 0.3 s, and all of it after about 1.2 s. The backlog then
drains only as fast as the host has cores to spare, and this load already keeps 70% of them busy.

## After local execution

A long warm-up through forwarding and replay is now the default on large nodes. [reconnect-storm.md](reconnect-storm.md) has
its figures, and explains why the JVM discarded the compiled code of the earlier ones.

## Cold logins

The warm-up opens no socket, so a restarted node meets the next storm of logins with cold TLS and SCRAM code. After its warm-up, one node on three busy cores took twelve rounds of 500 logins from `pgbench -C`.
Its loops used 2.9 s of CPU for the first round, and 0.6 to 1.4 s for each later one. The compilers used 3.5, 2.2 and 1.1 s in the first three, and under 0.9 s after that.
So cold code adds about 1.7 CPU-seconds to the loops of a node that has no sessions yet, or 0.2 s on eight cores. A warm-up of logins would need a TLS client and a scratch role, and was not built.
