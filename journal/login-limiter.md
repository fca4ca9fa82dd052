# A storm of logins must not spread

- Area: Sessions and clients
- Decision: Each loop starts a few handshakes in an iteration, within a window that shrinks with packet loss. The others wait before their first reply
- Measured: At full size, a follower's pause of 5 s from 1.93 logins a session and 7,779 timeouts on healthy nodes to 1.00 and none. Its own clients still wait 4 to 6 s with stock pgjdbc

## Problem

[At full size](full-size.md), a follower's pause of 5 s caused 26,000 logins for its 9,500 sessions, and delayed clients for 15 s. The inferred cause was that handshakes starve the event loops.

**Profiles on separate machines refuted that.** Handshakes took half a core, 11 to 20% of each survivor stayed idle, and no request waited there for over 0.8 s.
But 1,300 logins a second and the new sessions raised a survivor's outgoing packets by a third. Its interface dropped up to 38,000, and retransmission timeouts passed the clients' 1 s.
Each timeout then validated all idle connections of its process. With evenly loaded survivors and little steal, the same build had no such timeouts.

On one host the loops can be starved too, by a client whose logins are cheap.

## Design

| Part | Rule | What it bounds |
|---|---|---|
| `AcceptThrottle`, on the listener's own thread | At most 16 accepted sockets for each loop are not yet registered | What accepting and closing add to an iteration |
| `HandshakeLimiter` | One start for each 1.5 ms of the last iteration, from 2 to 16 | The share of a saturated loop. An idle loop iterates at once, so it limits nothing |
| | A window of 64 in progress. A handshake with a retransmission takes 4 from it, down to 16, and any other adds 1 | Packets in the network |
| | The address with the fewest in progress is next, and a permit lasts 1 s | What a slow or dead client machine can hold |
| `HandshakeGate` | Holds the first input, and keeps reading | A client that gives up costs about 85 µs, against 500 or more for a login |
| | Answers the request for TLS after 0.75 s, if the queue ahead is shorter than what has passed meanwhile | Needless timeouts: the client's second starts again |

Both read indexes of a login are unchanged. [Keep-alives](bugs/late-keep-alives.md), [the refusal at the limit](bugs/connection-limit-reported-as-no-ssl.md) and [the wrapper](bugs/wrapper-login-failure-moves-sessions.md) had bugs of their own.

## Separate machines

Five servers of 8 cores, 34,000 stock pgjdbc connections, 12,000 writes a second. A line is one trial, on shared machines with changing steal, and the builds also differ in other changes.

| Build | Fault | Longest wait of the node's own clients, s | Of the others, s | Timeouts on healthy nodes | Logins a session |
|---|---|---|---|---|---|
| 1d907683 | Pause of 5 s, two survivors with 11,000 sessions | 10.7 | 8.0 | 7,779 | 1.93 |
| | The same, with even and quiet survivors | 4.4 | 1.6 | | 1.00 |
| | Kill | 3.2 | 2.0 | | 1.00 |
| A fixed window of 16 | Pause of 5 s | 7.9 | | 0 | 1.00, and 2,500 failed in all |
| | The same with 11,235 sessions | 11.8 | | 444 | 13,200 failed in all |
| | Kill | 3.2 | 0.9 | | 1,700 failed in all |
| Fixed windows of 32, 64 and 128 | Two pauses of 5 s | 2.9-4.5 on machines with under 10% steal, else 4.5-7.5 | 0.8-1.2, else 1.5-3.2 | 0 | 1.00 |
| 5e5a0c2b, as above | Pause of 5 s, cold clients | 6.1 | 2.2 | 0 | 1.00 |
| | Pause of 2 s | 5.7 | 2.0 | 0 | 1.00 |
| | Kill | 3.7 | 1.0 | 0 | 1.00, and 250 failed in all |
| | Cut-off | 4.1-4.8 | 1.1 | 0 | 1.00 |

**A window of 16 was far too small.** The guess was that a handshake takes 50 ms. A busy client takes 230, so a node admitted 550 a second. A fixed window cannot tell a slow client from a full network, and retransmissions can.

## One host

One node on two cores had 2,800 sessions at 800 writes a second, with timeouts of 1 s. Another process logged in with the lightweight driver, and retried at once after a timeout.
The flood of 5,000 such clients equals 20,000 attempts a second on eight cores. The host's load average was 45 to 90, and the same step varied fivefold, so only the large differences mean anything.

| Build | Burst of 3,000: its duration, and the longest wait of a session, s | Flood of 5 s: logins a second | Timeouts of sessions | Their longest wait, s |
|---|---|---|---|---|
| 1d907683 | 0.8, 0.88 | 1,245; 997 | 4,415; 4,921 | 7.5; 8.3 |
| A fixed window of 16 | 5.2, 1.38 | 74 | 5,972 | 9.1 |
| A window of 64, and one start for each 3 ms | 2.9, 0.15 | 205 | 1,766 | 7.1 |
| Also the bound on accepting | 2.5, 0.17 | 968; 277 | 0; 0 | 0.3; 0.7 |
| The final values | 1.3, 0.16 | 1,141; 1,467 | 0; 0 | 0.8; 0.4 |
| 1d907683 again, right after it | 0.8, 0.96 | 1,314; 923 | 4,403; 5,415 | 7.8; 14.7 |

The cost is a longer burst: 187 of the final build's 3,000 logins timed out once, and none of the old one's.

- **The limiter alone did not protect the sessions.** Attempts that begin together time out together, and thousands of registrations and closings fell into one iteration.
- **One start for each 3 ms, and at least one, was too few.** Switched within one run, bursts took 2.8 to 4.5 s, against 3.0 and 1.1 with the chosen values, and 2.4 and 1.1 with four starts. Sessions timed out in that run under each setting, while the host was slowest.

## Not adopted

| Option | Why |
|---|---|
| A time slice of each iteration for all steps of handshakes, oldest first | Built first, and dropped unmeasured when the profiles came: it never acts while cores are free |
| Threads for logins | The same, and a channel would have to change its loop |
| Moving a client that is about to time out to the end of the queue | Bursts took 4.5 s twice, against 3.1 and 2.8, and floods gained nothing |
| No session tickets | They share a packet with the next reply: 8.1 packets a login either way. They are 1.3% of pgjdbc's login, and the node's gain was below the noise |
| A refusal by the coordinator before TLS | Only the startup message asks for it, so a guess by address would refuse other clients, with a false error. The load generator gives pgjdbc one host at a time, so a fifth of its attempts go there. By its source, pgjdbc with several hosts skips one that has refused for 10 s |
| A faster first transaction | Plans belong to the node. In a storm's profile, Parse is 1.0% of the loops and the creation of sessions 1.7% |
| Moving sessions to a node that has returned | It would cause the logins that this avoids. That node fills as pools renew their connections |
| TLS 1.2 for clients whose hello is the JDK's | It works, and saves a second, but it lowers a security default |

## A limit on the wrapper's logins

A fair semaphore for each cluster admitted four logins for each core of the JVM, and at least 16. A login that had waited for half of `failoverTimeout` went on without a permit.

Five nodes and 3,000 wrapper connections shared four cores, with 200 writes a second, timeouts of 1 s and only the first compiler in the nodes. The host's load average was 84 to 113.
Each run was `freight.sh pause-follower kill-follower`, and the same build took turns with 16 permits and with no limit. No transaction failed, and there was no election.

| Fault | Figure, s | No limit | 16 permits |
|---|---|---|---|
| A follower's pause of 5 s; about 200 logins | Longest wait of its clients | 6.1; 4.5; 3.1 | 6.4; 6.4; 6.0 |
| | Of the other clients | 2.3; 1.9; 1.8 | 3.2; 2.6; 2.1 |
| | p99 of the writes | 3.5; 3.4; 2.6 | 5.3; 6.1; 5.4 |
| A follower's kill; about 500 logins | Longest wait of its clients | 2.0; 1.1; 1.2 | 0.9; 0.9; 1.3 |
| | Of the other clients | 1.8; 1.0; 1.1 | 0.6; 0.7; 1.0 |
| | p99 of the writes | 1.7; 1.0; 1.0 | 0.6; 0.7; 1.0 |

**Not adopted.** It gains a few tenths of a second after a kill, but it was worse in every pause, which is the case that it was written for. The cause was not traced.
The presumed one is that a permit covers a login's tries on every node, so the logins that meet the paused node keep the others waiting.

## What stands in the way

1. **Stock pgjdbc leaves a silent node after 2,013 ms over TLS 1.3, and 1,012 ms over TLS 1.2.** Only the former's close reads again. That leaves a second for the login and the transaction. The wrapper and `-Djdk.tls.client.protocols=TLSv1.2` avoid it.
   With that property, two pauses of 5 s at full size delayed the node's own clients for 4.4 s in the JVMs' first storm, and for 2.99 s in their second. Compiling the login code costs about 2 s.
2. **The clients' CPU.** A login costs them 3.5 ms, and more in their first storm, so eight machines manage 6,000 to 7,000 a second. In the last kill above, the slowest machine also took 3.2 s to be refused by the idle coordinator.
3. **The survivors' own load.** With the failed node's sessions they have 6 to 20% idle, and any transaction then takes about a second.
4. **Abandoned attempts are not free.** Each costs three or four packets, so clients that retry at once can still fill a network that has no room.
   With the node above limited to 12,000 packets a second, of which its sessions took 6,700, a burst of 800 logins took 1.0 s and harmed no session. **A burst of 2,000 caused 2,235 timeouts of sessions**, and had not ended after 11 s.
   For its cores, that is 2.5 times a survivor's burst at full size. The shrinking of the window was not measured by itself.
5. **The wrapper** waited 5.8 s in a pause, and its clients of healthy nodes 3.9 s. It starts a thread for each login, and hundreds of them starved the load generator's own.
   A limit of four concurrent logins for each core of the JVM was written, and [left out](#a-limit-on-the-wrappers-logins).
6. **With 34,000 connections on one host**, a follower's kill still delays clients for 11.9 to 12.3 s, as their logins saturate it. The earlier 10.5 s is from a faster host.
7. A killed node's lost resets, and the loss of a zone under 100,000 connections, were not tried again.
