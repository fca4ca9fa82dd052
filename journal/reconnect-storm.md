# The reconnect storm after local execution

- Area: Sessions and clients
- Decision: A long warm-up through forwarding and replay, and no unloading of compiled code
- Measured: At half scale, the successor's compile time from 7.7 s to 2.9. At full scale, with pacing and five other changes, from 9.3 s to 2.2-2.6 in seven trials of eight on a quiet host

## Problem

34,000 TLS connections carry 12,000 writes a second, one statement to a round trip. The coordinator is killed in the middle
of a batch, and its 6,800 clients log in again at once. No client may wait over 3 s. Before local execution the longest
wait was 9 to 12 s ([five-machines.md](five-machines.md), [admission-control.md](admission-control.md)).

All figures are from `benchmarks/connections.sh ... kill` with `WARMUP_SECONDS=25 RAMP_SECONDS=15`, on a 32-core virtual
machine that also runs the two client processes. A line is one trial unless it says otherwise, so small differences mean nothing.

## The client must not ask for IDs

The benchmark client read `pg_current_xact_id()` at BEGIN. That costs a hop, and a revealed ID forbids replay.
Without it, a commit that got no reply must be resolved from the data.

- **Look the row up, and retry if it is absent.** Wrong: the COMMIT may still be in a socket buffer or a lock queue.
- **An idempotency key.** Sound, but it hands the transaction over to the coordinator, and PostgreSQL has none.
- **Retry under the same key (chosen).** A dispatch inserts the shipment ID that it was given, with `ON CONFLICT DO NOTHING`.
  A move reuses its event number, unless that is taken, and then the stored destination says by whom. The primary key lets
  at most one attempt commit. `LedgerIT` delivers COMMIT 100 ms after the client lost its connection.

Two clients that move one shipment to one warehouse under one event number would both claim the row. The verifier reports that.

## First measurements

The first three trials had 23 to 40% steal. The host was saturated before the kill, and waits were 24 s or more. Their
profile of the two seconds after the kill was still useful:

| Process | Work |
|---|---|
| Successor | Over half is the compiler. Decoding the settings of forwarded sessions is 5%, an eighth of its event loops |
| Follower | TLS handshakes are about 13%, and SCRAM 2% |
| Client | Logins, with field arithmetic running outside its intrinsics; the compiler; ZGC |

The JVM's log showed why login code was slow: it unloads compiled methods that have not run for 5 to 10 collections, about
two minutes. That also discarded whatever the startup warm-up had compiled. `-XX:NmethodSweepActivity=0` stops it.

## The server, at half scale

17,000 connections and 6,000 writes a second, with untuned clients, which take 9 cores before the kill and 13 after it.
All lines have the cache of decoded settings, whose gain was not measured by itself. "Compiler" is the successor's CPU time in
the first 3 s.

| Warm-up transactions | Other change | Compiler, s | Longest delay, s | p99 recovery, s | Steal |
|---|---|---|---|---|---|
| 250 | None | 7.1 | 3.6 | 3.9 | 0.2% |
| 250 | Client: no unloading, no uncommon traps | 5.9 | 4.4 | 4.3 | 1% |
| 250 | Also no unloading on the nodes | 7.7 | 5.0 | None | 3.8% |
| 20,000 | The same | 2.9 | 3.2 | 3.1 | 0.2% |
| 20,000 | Also no uncommon traps on the nodes | 1.5 | 3.4 | 5.8 | 0.1% |

- **The long warm-up is adopted.** Unlike [the earlier one](takeover-warm-up.md), it runs concurrent sessions through
  the forwarding channel, the replay and lock waits, with a log that completes on another thread. It takes 6 to 8 s at
  startup, in the background, and only on a node with a heap of 3 GB. Its cost to steady throughput was not measured.
- **No uncommon traps** (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) raised the steady p99 from 12 to 17 ms on the
  nodes, and did not reduce the client's compile time. Not adopted.
- **No unloading** cannot show in a run this short on the nodes. It is adopted on the evidence of the log.

## The client, at full scale

The tuned clients have a pre-touched heap of 10 GB, X25519 only, `prepareThreshold=1` and `assumeMinServerVersion=9.0`.
Their trials also have the nodes' shared event loops and huge pages, so they do not compare with the first line.

| Client | Its cores before the kill | p99 before, ms | Longest delay, s | Longest attempt, s | Steal |
|---|---|---|---|---|---|
| Untuned, no uncommon traps | 11.4 | About 1,500 | 11.6 | 11.6 | 0.4% |
| Tuned, 8 carriers, ZGC | 12.8, a third in ZGC | About 4,000 | 18.2 | 11.9 | 2.1% |
| Tuned, 12 carriers, ZGC | 9.2 | 80-254 | 8.7 | 6.5 | 4.2% |
| Tuned, 12 carriers, G1 with huge pages, profiled | 9.4 | 112-353 | 6.3 | 5.9 | 0.2% |

The host was 22 to 26% idle before the kill in the tuned trials, so their high p99 has a cause that was not found. It was
3 to 14% idle after the kill. In the first second the compilers took about 12 cores: 3.4 in each client, 2.7 on the
successor and 0.6 on each follower. The clients' field arithmetic still ran outside its intrinsics, so unloading was not
the only reason for that; opening the first connections on virtual threads, as reconnections are, did not cure it either.

No attempt got 53000. The backlog is ahead of the admission gate or past it, so its timeout does not bound the wait here.

In these trials the longest write outage was often a later stall, not the election: 19,000 to 33,000 transactions were open
at its start. `open_at_fault` is meaningful only if the cluster keeps up.

Next: find what delays the steady state; measure with the clients on other machines; refuse a new transaction on the session's
node when its event loop is behind.

## Not built

- **Pacing logins, or moving them off the event loops.** The nodes' share of a login is small. Pacing gives live sessions
  their full share of the host and logins only the rest, so the last login, which sets the longest wait, ends later.
- **Session resumption.** Stock pgjdbc creates an `SSLContext` for each connection, so it never resumes.
- **A cheaper login for pgjdbc.** Its 7 ms on a busy core are diffuse: PBKDF2 18%, key generation 10%, the key agreement 5%,
  the certificate's signature about 10%, and the rest in JSSE and system calls. The server's choices, X25519, P-256 and
  4,096 iterations, leave nothing to gain without weakening them. pgjdbc has no hook to cache SCRAM keys.
- **The ahead-of-time cache.** It holds profiles, not code, so the successor would still compile.

## Overload

The admission queue's timeout of 5 s broke the limit by itself. It is now 2 s, and the statement lease 1.5 s. The earlier
journal chose 5 s because refusals sustained an overload of forwarded transactions; that comparison was not repeated.

## From nine seconds to under three

Each line is one trial at full scale, and adds to the line above unless it says otherwise. Trials of one build differ by about 0.5 s on a quiet host, so only
the large steps are established. The quiet host had at most 5% steal, and the noisy one up to 12% and other work.

| Change | Noisy host, s | Quiet host, s | What it showed |
|---|---|---|---|
| A [lightweight driver](#the-load-generator) | 30 | 9.3 | The client was not the only cause |
| [Pacing](transaction-pacing.md) | 22 | | One node was stuck on one thread |
| Threads that grow on a backlog | 10.4 | | |
| [Range claims](range-claims.md), and more threads for a node with a backlog | 5.5 | 5.3, 5.4 | The steady p99 was still hundreds of milliseconds |
| Instead: four fixed loops, and the client's optimizing compiler | | 2.9 | The [thread policy](shared-loops.md#sizing-for-latency) was the unexplained p99 |
| Threads at 55%, early promotion, and priority for new sessions | 4.2, 5.2 | | The client's loops ran 130 to 280 ms behind |
| The client at a higher priority | 6.1, 6.2 | | Connections waited 5 s to be accepted |
| Accept up to 512 connections in an iteration | 3.7 | 3.0; 2.7 without the priority | |
| Even loops, and waking only the failed node's clients | | 2.5, 2.7, 3.0, 3.4 | No visible gain |

- **Netty's epoll listener accepts one connection in each iteration**, whatever `maxMessagesPerRead` says, because it takes the accepted descriptor for a byte count. Raising
  that limit alone changed nothing; `respectMaybeMoreData(false)` was needed.
- **G1 instead of ZGC** paused for 150 to 260 ms, and gave 12 s where ZGC gave 5.5 soon after. **Two optimizing compiler threads** gave 3.1 against 3.0.
- **No uncommon traps** gave 2.5 s and the smallest backlog, for 10% more CPU in the event loops at all times. A failover deoptimizes 78 sites on a follower and 153 on the successor,
  Netty's read loop among them. A warm-up that closes real sockets and loses a channel would avoid some; it is not built.
- **Six loops and no sharing** gave 2.2 s, and [won four alternating pairs](shared-loops.md#sizing-for-latency) by 0.6 to 1.7 s. They are now the default on this host.

### The load generator

pgjdbc's clients took 7 to 9 cores before the kill and 16 after it. The built-in driver runs each statement's round trip on a Netty loop with BoringSSL, and keeps the salted
password. The guess was that it would halve the steady cost too. It takes 6 to 7 cores: sockets and cache misses dominate both. Its gain is the storm, at 9 to 10 cores.
An independent reading found that its first version could lose a wrong row count when a later statement failed. Every trial in the table above used that version.

### Five machines

The first trial with pacing and claims gave 2.9 s, where the trials before gave 12 to 19. Later ones, on changing builds with default options, gave 3.2, 3.6 with a stalled client machine left out,
3.1, 2.9, 2.0, 2.4, 6.2 and 2.9.

- **A second stall comes about 5 s after the takeover**, in four of those trials. The successor's loops stop while its CPU is 40% idle, at the end of a young collection of 2 to 3 s. The first guess
  was the disk, whose counters showed nothing. The second was that the collector copies the sessions again and again; `MaxTenuringThreshold=1` was adopted on three trials without the stall, and then
  it came back, so that gain is not established. The third is that the heap grows into memory that the virtual machine has never touched, at about 300 MB a second.
- **A pre-touched heap of 4 GB** had no such stall in five trials: 2.6, 2.9, 3.0, 3.4 and 3.4 s. It took 5 to 20 s to start, and the dead process closes its sockets later. It is not the default.
- **Above capacity, attempts are not bounded by 3 s.** At 19,200 writes a second offered, the longest took 7.9 s, although 12,000 got 53000. The timeouts were combined after that; at 14,800 a second the
  longest attempt was then 2.9 s. The higher rate was not repeated.

### What is left

The dead node's clients set the longest wait: 0.3 to 1.1 s until the kernel has freed the heap and resets their sockets, 0.5 to 1 s to log in, and one transaction on busy nodes.
A host that loses a fifth of its CPU to steal cannot carry 12,000 writes a second through a failover at all.
