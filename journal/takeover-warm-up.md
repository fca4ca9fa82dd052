# Warming up a follower for its takeover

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
