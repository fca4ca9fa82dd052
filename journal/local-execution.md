# Running transactions on the session's node

- Area: Transactions
- Decision: Statements run on the session's node, and the coordinator repeats them at COMMIT
- Measured: On five machines, from 7,070 writes a second to 17,600

## Problem

The coordinator ran every statement of a read-write transaction. With clients spread over five nodes, which is the only
deployment whose sessions survive a failover, one host committed 17,500 to 21,000 ledger writes a second, and five machines
about 7,000 at a p99 of seconds. A transaction paid eight hops, hot rows stayed locked across client round trips, the
coordinator was twice as busy as a follower, and a failover aborted every open transaction.

## Design

A statement runs on the session's node, against a quorum-confirmed snapshot, and its writes are buffered. COMMIT is one request.
The coordinator runs the record in an ordinary transaction, and commits only if every reply is the one that the client saw. Local
execution is only a prediction, so no locking or validation rule had to be stated twice.

### How the coordinator skips the SQL

| Option | Verdict |
|---|---|
| Execute every statement again | Correct, and kept as the general path |
| Ship the write set, and validate its keys against `History` since the snapshot | The first plan. It needs a pinned horizon, which at 280,000 keys a second keeps tens of thousands of entries alive across young collections. It cannot validate across terms, and needs special records for absent keys, missed updates and foreign-key parents |
| **Repeat the statement's storage accesses, and compare values** | Chosen. A statement is a function of its parameters, volatile values, schema and reads, so equal reads imply equal writes. The log is simply the calls made on `Transaction`, so absent keys and parents are in it by construction. It works in any term, at any snapshot age |

Comparing values means reading them. A table of 524,288 LSNs, indexed by the hash of a key and written when a version is pruned,
shows that most keys are unchanged since the snapshot, and then the shipped value is trusted. A collision costs one read. On
the ledger, 96.8% of steps are repeated from their logs. Scans are always executed, because their
predicates are closures.

### What each part gains

Five 8-core machines at a fixed 4,000 writes a second. One part at a time was switched off in the running nodes, in three alternating
rounds of 4 s, at 2 to 13% steal (the commit "Add switches that turn off each part of local execution"). The figures are
the CPU of the SQL event loops, in percent of a core, and include each node's own fifth of the sessions.

| Configuration | Coordinator | One follower | That follower's applier |
|---|---|---|---|
| Forwarded, with a replay record | 183, 184, 172 | 112, 110, 110 | 13, 13, 14 |
| Local, executed again at COMMIT | 170, 157, 156 | 137, 135, 114 | 7, 9, 9 |
| With access logs | 159, 155, 145 | 142, 140, 121 | 8, 8, 9 |
| With write stamps (the default) | 139, 137, 118 | 129, 130, 134 | 9, 8, 9 |
| The default, but one log event for each statement | 137, 125, 127 | 143, 122, 116 | 10, 10, 9 |

- **The access log alone gains little, 5%; the stamps gain 14%.** The guess was that parsing and executing dominate a replay. It is the
  row reads: the coordinator no longer runs the statements, so its row cache does not have their rows.
- Putting a small transaction's writes in its commit record changed the event loops by less than the noise. It saves the
  coordinator's protocol thread about 3 points of 31, and each applier 1 of 9.
- Total CPU did not fall: it moved to the followers. The gain is in balance, in hops, and in lock hold times. In closed loops on the
  same machines, with 3,000 clients, the first version carried 17,600 writes a second, and 19,400 with `HOT_PERCENT=100`. The previous
  release carried 7,070 with 1,500 clients, at a p99 of 3.3 s. These were single runs; docs/performance.md has the alternating ones.
- On one host the first version gained only 13% (21,800 against 19,000), because 70 event loops woke once for each message.

### Which replies may go out early

A wrong prediction costs a 40001, so a reply waits for real locks where it is likely to change: locking reads, a write that found no
row or returns a stored one, and data read after a deferred update. The statement still runs locally first, and the coordinator
only confirms it. An error is never reported from the local snapshot, which may be old: the coordinator runs the statement.

**Every statement deferred, or only frequent ones.** With deferral from the first execution, tests in three existing classes failed or hung, because they
hold a row with one UPDATE and expect a second connection to wait. Scripts and people in psql do the same, and gain nothing from deferral.
So a write is deferred after 20 executions on its node. The cost is that an application's tests may not meet deferral, hence
`quorate.local_execution=always`. The first threshold was 50, which forwarded about 1,100 transactions after a cold start. On a single
hot row, each holds it for a round trip, and p99 reached 20 s.

**A transaction that only reads must not fail.** The first version replayed earlier reads when it handed a long query over, and would
have given 40001 to a report that runs in a plain BEGIN. A failed hand-over now continues read-only at the local snapshot.

**Returning to local execution.** When a lock met a newer row, the first version forwarded the rest of the transaction. In the ledger that
happens to moves that meet a batch, and they then held hot rows across round trips. Answering later writes from the old
snapshot would show part of a transaction, and waiting for a confirmed snapshot costs more than the hops that it saves. The node
instead executes the record again on whatever it has applied by then. If every reply is the same, the client has seen only that snapshot.
With every transaction on one row, throughput went from 13,300 to 16,400 a second, and hand-overs from about 280 a run to 20 (single runs).

**Long scans.** sysbench's transaction scans 400 rows before it writes, and lost 2 to 24% in three comparisons with the previous release, because
each scan ran twice. Handing over at such a scan still lost 7 to 29% in five comparisons, since the transaction paid for a read round, a
replay and the hops. The next rule forwarded, for 200 runs, the statement that began a transaction with a replayed scan of over 32 rows.
sysbench runs that statement ten times in a transaction, so one transaction in twenty was still a local trial.

**Transactions that gain nothing.** On one 32-core host with 128 spread clients, in windows of 4 s at 1 to 3% steal, order entry then gave 6,710, 7,966 and 7,993
against the previous release's 8,135, 9,476 and 9,676. sysbench gave 3,796, 4,348 and 4,124 against 4,238, 4,988 and 4,777. A payment confirms three of
its six statements, and its warehouse has usually changed, so it is also rebuilt twice while it holds that row.

One balance for each first statement now replaces the rule for scans. It adds the executions that are repeated, with eight scanned rows as one,
and subtracts the replies that needed no request, and two for each row lock that was deferred to the commit. Past 100, the statement is forwarded for 2,000 runs.
Without the credit for locks, the ledger's purge would by that count be forwarded, and would hold hot rows across round trips.

| Order entry, in adjacent windows of one cluster | 15% steal | 2% | 2% |
|---|---|---|---|
| Always local | 4,520 | 7,455 | 7,642 |
| **By the balance** | 5,037 | 8,174 | 7,855 |
| Always forwarded | 5,689 | 8,013 | 8,639 |
| By the balance, in another cluster whose [loops never share threads](shared-loops.md) | 6,685 (11%) | 8,514 | 8,108 |

The balance gains 3 to 11%. Forwarding everything gains a little more here, at 40 to 60% more CPU in the coordinator's loops.
Four-second windows are also harder on the larger code: after 30 s of sysbench on a small cluster, the compiler still took 0.6 cores, against 0.25.

### Sequences

| Option | Verdict |
|---|---|
| A block for each node | Breaks the order of values and `setval` |
| Draw ahead, in the snapshot's confirmation round | Saves a hop, but a value drawn before a lock is not in that lock's order, which applications rely on for event tables. Not built |
| **Draw when the statement needs it** | Chosen. A first attempt with placeholders counts the draws, one request fetches them, and the statement runs again. It costs an insert about 1 ms on a loaded host |

A deferred lock has the same ordering problem. Values that were drawn behind one, and that the client has not seen, are drawn again if the
lock turns out to be contended.

### Transaction IDs

A first request that commits needs an ID that its node already knows. One reserved for each session would scatter 34,000 IDs over the
outcome bitmaps, and a session would have none after a failover. Each channel keeps a pool of 16 to 48 instead. A revealed ID could
come from that pool with no hop, but a switchover could then not wait for its transaction, and every client of the JDBC wrapper would get
40001. So revealing opens the transaction on the coordinator, without its locks.

### A lagging node

A node that has not applied a read index in time forwards instead. At 250 ms, one hiccup sent 440 transactions down the slow path at once, and
a single hot row fell to 380 a second for 10 s. The limit is now 750 ms.

## READ COMMITTED

It must never give 40001 outside a failover, so it stays forwarded. Each statement also waited for its own quorum round, with its locks held.
A write by key that succeeds reports no stored value, so it now shares the transaction's earlier round: a dispatch and a
move together need 2 rounds instead of 14. On five machines with 900 clients, the ledger went from 4,490 to 6,580 a second, against 4,860 for the previous release (single runs).

## Left as it was

Autocommit statements are forwarded with a predicted reply. That is one request either way, a local run would execute them twice, and
nodes of the previous release send predictions during an upgrade.
