# Five machines: hot rows behind a round trip, and a reconnect storm

- Area: Benchmarks
- Decision: A follower forwards a pipeline together with its COMMIT
- Measured: On hot rows, from 1,942-2,467 writes a second to 4,137-5,244

## Problem

On separate machines, pgbench reached only 1.4 times PostgreSQL's throughput, and the reconnect storm of 34,000
clients had never been measured with enough client cores.

The figures are from five 8-core servers, A to E, and eight 8-core clients, over 45 minutes. The round trip was 3 ms when
idle, and a busy coordinator spent about two cores outside its JVM, where the network's tunnels run. Steal moved between
0 and 50% within minutes, and the same pipelined run on B gave 8,907 to 16,442 writes a second. Only adjacent runs
compare. In every write run the stored count equaled the acknowledged count, and the invariants held at the end.
[The measurements of c58b583](measurements-c58b583.md#five-machines) have the final figures.

## Where pgbench should connect

Single runs, in writes a second.

| Setting | On the coordinator | On the followers | PostgreSQL |
|---|---|---|---|
| B, a thread for 2 or 3 clients, 7-17% steal | 3,464 and 3,572, with 384 clients | 4,017 with 512 | 2,719 with 256; 2,526 with 384 |
| B, 16 threads, 4-17% steal | 2,989 with 256; 2,498 and 4,186 with 384 | 2,373 with 512 | 1,521 with 128; 2,588 with 256; 2,731 with 384 |
| A, 16 threads, `sqlThreads=2` | 3,321 with 384 | 4,607 with 512; 3,871 on all five nodes | 2,201 with 256 |
| B, 16 to 20 threads, no steal | 6,578 with 384 | 6,222 with 512 on all five nodes | |

- **The guess that a node is capped at 40,000 round trips a second was wrong** for these machines: B sent 129,000 TCP
  segments a second under direct clients. Forwarding does win with more clients, most clearly without hot rows.
- **Two event loops, for larger batches, lost.** The pipelined run on A fell from 11,744 to 8,732, and the segments for
  each transaction hardly changed. The default stays.
- **pgbench's threads spoiled the first sweeps.** It prepares synchronously, so one prepare stops all clients of a thread.
  With 96 clients a thread, `HOT_PERCENT=0` gave 75 writes a second in a short run; with 3 it gave 8,292.

## A pipeline held its locks across round trips

With 34,000 connections at 9,000 writes a second, one run had a median of 60 ms and a p99 of 1.2 s before any fault,
which suggests a queue on a few rows. A pipelined client sends its hot updates and its COMMIT together, but a follower
split them up:

1. Its lookahead stopped at Parse. pgjdbc uses unnamed statements for the first executions on a connection, which
   with 34,000 connections is the first half minute, and again after each reconnect.
2. COMMIT always waited for the last statement's reply.

For the second, these were the options:

- **Forward COMMIT unconditionally.** If the coordinator dies after the commit, the row counts are lost, and the client
  could only get 08007 where it now gets the true outcome. Rejected.
- **Predict the replies (chosen)**, as for [autocommit](session-forwarding.md). The coordinator commits at once only if
  each statement changed one row, returned nothing and changed no session state. After a lost channel, the follower
  settles the transaction first, and reports the predicted replies only if it committed. The request is one flag bit,
  which a coordinator of 0.1.0 ignores.

256 pipelined clients on the followers, with `--hot-percent 100` and `prepareThreshold=0`, in alternating runs of 4 s at
9 to 21% steal:

| Forwarded together | Writes a second | p99, ms |
|---|---|---|
| Named statements only, as before | 2,414 / 1,942 / 2,467 | 649 / 723 / 838 |
| Unnamed statements too | 2,769 / 2,600 / 2,884 | 355 / 358 / 417 |
| And COMMIT | 4,522 / 5,244 / 4,137 | 177 / 116 / 161 |

The cost: a statement with over 8 KB of parameters now ends the lookahead. Its memory reservation could fail after the
coordinator had run it. The gain on the default workload was not measured by itself.

## The reconnect storm

All trials, with 34,000 TLS connections and SIGKILL of the coordinator. No successor had coordinated under load since its
start. The first trial had the benchmark's default timeouts, and the others `socketTimeout=1` and `connectTimeout=1`.

| Build and JVM options | Writes a second | Successor | Outage, ms | Longest wait, s |
|---|---|---|---|---|
| Unnamed lookahead only | 9,000 | B | 160 | 10.2 |
| | 6,000 | A | 201 | 7.7 |
| | 9,000 | B | 530 | 5.4 |
| The same, `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` | 6,000 | C | 195 | 4.2 |
| | 9,000 | B | 442 | 23.0 |
| With COMMIT, `-Xms4g` and `AlwaysPreTouch` | 6,000 | C | 183 | 3.8 |
| | 9,000 | A | 150 | 5.1 |
| With COMMIT, default options | 9,000 | A, B, A, C | 390, 109, 284, 259 | 11.2, 5.0, 11.9, 5.5 |
| | 3,000 | B | 353 | 2.1 |

The run with 23 s also had heavy TCP retransmission and two more elections, because no majority was heard for 500 ms.
16 of its transactions never committed. Whether the network or the options caused that is not known.

**The guess was logins, and it was wrong.** In the first three seconds, TLS and SCRAM handshakes were 2 to 3% of the
successor's CPU samples, and 11 to 18% of a follower's. One profile of the successor, which was 81 to 87% busy:

| Work | Share |
|---|---|
| The optimizing compiler | 42% |
| SQL event loops | 37% |
| Within those: ZGC committing heap memory | 3% |
| Within those: opening the forwarded sessions, mostly parsing their settings | 3% |
| Workers that read rows from disk | 5% |

The slowdown needs no storm. With 1,024 clients, A ran at 4,000, 3,800, 5,800 and 7,300 writes a second in the seconds after
its takeover, against about 11,000 when warm. Any higher arrival rate builds a backlog. Logins then time out behind it on the
successor's event loops, up to 332 of them in one client process, and are repeated elsewhere.

- **No uncommon traps**, so that a takeover discards less compiled code. The compiler still took about a third, and the one
  closed-loop run was 11% slower. Not adopted.
- **A pre-touched heap** gave A's best result, 5.1 s against 11.2 and 11.9. That is one trial, it still misses 3 s, and it
  makes 4 GB resident on every node from the start. Not adopted, but it is the first thing to repeat.
- **The 10 s waits of the first trial** equal the benchmark's socket timeout. The dead node's kernel retransmitted 1,201
  segments in that second, so probably some resets were lost too. Clients need the short timeout even for a crash.

## After local execution

Five 8-core servers and six client machines, with a round trip of 3 ms. [Performance](measurements-version-3.md#five-machines) has the
alternating runs: 20,700 writes a second, against 7,800 for c58b583. Hot rows no longer matter, because no lock is held across a round trip.

- **Learners add nothing to writes.** Seven and nine nodes with sessions gave 18,700 to 19,500, and five gave 18,750 in between. One client
  machine carried half of what the others did, so the clients' network may be the limit. The coordinator was not profiled in these runs.
- **READ COMMITTED** is 1.8 times c58b583 with 1,200 clients, where both are overloaded, and was 1.35 times in a single run with 900.

The two [contended applications](../benchmarks/contended/schema.sql), in transactions a second, with 256 clients, in single runs of 5 s.
A session on a follower holds its locks across two hops for each statement, so this network costs Quorate more than PostgreSQL.

| Application | Quorate, SERIALIZABLE | PostgreSQL, SERIALIZABLE | Quorate, READ COMMITTED | PostgreSQL, READ COMMITTED |
|---|---|---|---|---|
| Checkout | 1,012-1,305 | 253, with 75% retried | 833 | 1,358 |
| Metering | 1,105-1,769 | 1,747, with 8% retried | 1,112 | 2,080 |

### The storm after local execution

34,000 TLS connections, 12,000 writes a second, and SIGKILL in the middle of a batch. The longest delay was 12 to 19 s in five trials, on
builds that changed between them. That is no better than c58b583's 5 to 12 s at 9,000 writes a second. Replay works: in the last trial,
1 of 1,646 transactions that were open on surviving nodes got 40001.

| Guess | Test | Result |
|---|---|---|
| The successor has too few threads | Its [shared loops](shared-loops.md) had shrunk to two; fixed | True, but not enough. The backlog then drained in 3 s, and a second collapse followed |
| The batch starves | A profile of that collapse | The batch waits for one `FOR UPDATE` holder after another, 16 s in all. Its snapshot keeps every version meanwhile, and ZGC's young collections saturate the successor |
| So the batch is the cause | One trial with no batch | Wrong as the only cause. The longest delay of each client machine was 4.4, 4.7, 5.3, 10.3, 11.1 and 12.6 s, the last at 22% steal |

The three machines with the shortest delays show what the servers can do without a batch: a second at a third of the rate, a second
at under half, and a drained backlog after four. Before the kill, p99 was 160 to 235 ms, so the four surviving nodes have little capacity
to spare on this network.

Options, none of them built:

- **A batch that skips locked rows and returns to them.** It would wait for all holders at once. But it gives up the key order of its
  locks, and so adds deadlocks that PostgreSQL does not have.
- **Defer the move's `FOR UPDATE` lock**, as an update's is. The batch would then never wait for a client. But a lock that the
  application asked for would not exclude anyone until COMMIT.
- **Refuse at the session's node**, by the age of the oldest transaction there, before any statement runs. No attempt got 53000, so the
  backlog is not at the coordinator's admission gate. This bounds an attempt, but not a client's total wait with retries. It is the first to try.

## What was left at c58b583

- The promise of 3 s fails near capacity with a cold successor. A follower would have to keep the real write path
  compiled; a longer synthetic warm-up did not achieve that ([takeover-warm-up.md](takeover-warm-up.md)). The one attempt
  to measure a warm successor failed, because a cold node won the election.
- 12,000 writes a second over 34,000 connections was not tried, since A cannot carry it even when warm.
- Reads are bound by connections and the quorum round here: five nodes gave 59,000, 95,000, 113,000 and 214,000 a second
  with 960, 1,920, 2,700 and 10,080 connections. So most of the learners' gain at 384 connections a node comes from the
  added connections. Saturating seven nodes needs more client machines.
- In the last period with a slow replica, some writes took up to 2.3 s. The spike began just before the delay was set, when a
  client's own sampling thread stalled for about half a second. Its length is not explained.
