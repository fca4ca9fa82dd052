# The reconnect storm after local execution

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
