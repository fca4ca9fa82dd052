# Black-box fault testing

- Area: Testing and reviews
- Decision: Recorded histories of real processes are checked against each promise
- Measured: 13 revealed commits and 12 outages over the limit found in c58b583

## Problem

The simulator runs the protocol, but not the threads, sockets, SQL sessions or JDBC wrapper around
it. This suite tests what a client sees from five real processes. Its promises were listed from the
requirements and the manual, before reading the server's code.

| Promise | Check in `Promise.java` |
|---|---|
| An acknowledged commit survives any two failures, and a restart of all five nodes | `DURABILITY` |
| A commit is synced on three disks; a minority commits nothing and confirms no read | `QUORUM` |
| No reader sees part of a transaction or of a 5,000-row batch | `ATOMICITY` |
| 40001, 40P01, 57P03 and rollbacks, to a savepoint too, leave nothing | `NO_ABORTED_WRITE` |
| An autocommit statement takes effect once | `EXACTLY_ONCE` |
| All replicas and readers see one order of writes | `SINGLE_ORDER` |
| A read sees every acknowledged commit, on any node | `NO_STALE_READ` |
| Reads never go backward | `NO_BACKWARD_READ` |
| The default isolation is strictly serializable | `STRICT_SERIALIZABILITY` |
| A transaction ID has one outcome, on every node | `SINGLE_OUTCOME` |
| An idempotency key commits once, and its status is true | `IDEMPOTENCY` |
| No client of a healthy node or of the wrapper waits over 3 s, with up to two faulty nodes | `WRITE_AVAILABILITY` |
| Sessions on healthy nodes stay open, and their read-only transactions never abort | `SESSION_SURVIVAL` |
| A 2 s disk stall, a follower's pause or a clock jump causes no election | `NO_NEEDLESS_ELECTION` |
| A failed sync halts a node with code 70, and nothing else ends one | The run itself fails |

Before the second release, a model that had written none of the code listed the promises again, before
it read the suite. These had no check:

| Promise | Check |
|---|---|
| Row locks and cluster-wide advisory locks prevent lost updates at READ COMMITTED | `MUTUAL_EXCLUSION` |
| Validation covers predicates, not only rows | `STRICT_SERIALIZABILITY`: no dock is booked twice |
| Unique and foreign keys hold at every isolation level; an index agrees with its table | `INTEGRITY` |
| DDL and `COPY` are atomic, across a failover too | `ATOMIC_DDL` |
| A sequence never repeats a value | `UNIQUE_SEQUENCE_VALUES` |
| A session keeps its settings, prepared statements, temporary tables and held cursors | `SESSION_STATE` |
| A node without a quorum answers within 5 s of noticing | `BOUNDED_WAIT`, with the fault `KILL_MAJORITY` |
| A switchover or SIGTERM fails no transaction on another node | `SESSION_SURVIVAL`: at READ COMMITTED, no conflict can explain a 40001 |
| A timeout never interrupts a commit | `NO_ABORTED_WRITE`: 57014 must leave nothing |
| All of this holds for pipelines, `RETURNING` and the simple protocol | Clients that use them |
| Learners serve current reads, and membership changes under load | The fault `KILL_COORDINATOR_OF_SIX` |
| Replicas hold identical rows, index entries and catalogs | `quorate verify` ends each run |
| Commits survive the loss of unsynced writes; failover works over TLS | `scripts/fault-test remote` |

With the locks, constraints, serializable isolation and the DDL's transaction removed from the clients, and a
cycling sequence, one run broke each of the first five checks 46 to 196 times.

Left to other tests: backup and restore (`BackupIT`), damaged files (`RepairIT`), session-level advisory locks and
`CREATE INDEX CONCURRENTLY` in a failover (`FailoverTest`), the retention of outcomes (`DurabilityTest`), and clocks
that run at the wrong rate (the simulator).

## Method

- **List-append instead of registers or a bank.** The final list is the order of all writes to a key,
  so every dependency is known and no search is needed. Elle is not on Maven Central. Real-time edges
  pass through a chain of instants, which keeps the graph linear in size.
- **The outage is that of the worst single client**, between two of its acknowledged writes. A gap in
  the commits of the whole cluster would have hidden findings 3 to 5. The figure includes up to 80 ms
  of delay before each transaction, and the client's reads and aborted transactions.
- **A fault stays until the healthy nodes commit again**, so its repair cannot end an outage.
- **Idle readers.** A busy client blocks when its node is paused, on a request that is too old to be
  stale. Three more clients on each node send a read at random times.
- **`LD_PRELOAD` and TCP proxies** need no privileges, unlike FUSE, device mapper or iptables. A proxy
  delays bytes or closes connections; it cannot lose or reorder packets.
- Nodes run without the optimizing compiler, with 512 MB, and with 1 MiB of log retention so that
  catch-up by snapshot occurs. A cluster gets about 180 transactions a second: this finds no limit of throughput.

## Findings

The first three runs found 1 to 4. None of the findings was in replication.

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | After a 30-day clock jump, committed idempotency keys were `not committed` on some nodes | Keys were stored under the week of the node's wall clock | The epoch comes from replicated uptime marks |
| 2 | A committed key was `in progress` | A duplicate attempt held the key's lock | The committed value is read first |
| 3 | Wrapper clients waited 4.2 s in a partition | pgjdbc retries a timed-out login without TLS: 2,112 ms on a silent socket with 1 s timeouts | `loginTimeout`: 1,008 ms |
| 4 | They still waited 3.3 s | A cut-off node sent keep-alives for 0.75 s more, and a second cut-off node then held the login | Keep-alives stop after 250 ms, and such a node refuses logins |
| 5 | They waited 4.2 s, in two steps of 2 s | A connection left a working node for a failure older than the connection, and tried the failed nodes in rotation | Only a later failure counts, and the oldest failure is tried first |

The first run with `SESSION_STATE` found another: an autocommit `EXECUTE` got 40001 in a failover. `EXECUTE` and its
target counted as two statements, which form a transaction block, and a block is never run again. They now count as one,
and each attempt evaluates the arguments again. `DECLARE ... WITH HOLD` had the same exposure, and now reads on the
session's node.

## Defects of the suite itself

- **It missed two of five mutations.** Each patch of `replication/src/test/mutations` below was built
  into the server and run under the matching faults.

  | Mutation | First version | Now |
  |---|---|---|
  | `commit-at-two-copies` | 106 `QUORUM` violations | |
  | `acknowledge-before-sync` | 136 `QUORUM` violations | |
  | `vote-while-recovering` | A node halted at a conflict with its committed log | |
  | `skip-read-confirmation` | Missed: the old coordinator resigns before its reads become stale | 3 `QUORUM` violations, since a minority may answer no read at all |
  | `trust-old-disk` | Missed: the mark was always deleted with the disk | A node halted; the mark now sometimes stays |

- **An election during a disk stall, once in 15 runs.** It recurred in 2 of 6 stalls just after a
  restart. We first suspected a lock between the protocol thread and a reader of the row store, and
  found none. The library stalled `pread` on every regular file, and the JVM loads JDK classes with
  `pread` on `lib/modules`. A real stall does not delay a cached file, so the library now affects only
  the data directory. One risk remains: a node whose JDK is on a stalled disk, and not in the page
  cache, can fall silent and be replaced.

  **Independent model review (source only, nothing run): as strict as the promises require.** Every
  `fsync` and `fdatasync` still stalls on any path, and `write`, `pwrite` and `pread` stall under the
  node's canonical data directory, which holds the log, the metadata and RocksDB; commit c8df07b changed
  only the shim's file filter. It does not stall all I/O, and did not before: `read`, `writev`, `open`,
  `rename`, `unlink`, `ftruncate`, `fallocate`, `sync_file_range` and mapped files pass through, so a
  protocol thread that blocked in one would go undetected. The node's own output never stalls either,
  and a wrong `FAULT_SHIM_DATA_DIRECTORY` would silently reduce a full stall to a sync stall.

- **Blocked proxies polled every 2 ms.** In a run confined to two cores, the load average reached 616
  during a long partition and a node could not start. They now wait on a monitor.

- **25 more clients made the outage measure useless.** The clients of the second promise list first ran beside the 31
  list clients, and on their keys. A writer's outage includes its conflicts and lock waits, so it grows with
  contention and with CPU starvation.

  | Machines | Clients | Rounds with an outage over 3 s | Longest, s |
  |---|---|---|---|
  | 14 shared cores, load average 99 to 128 | 31 | 0 of 92 | 2.5 |
  | The same, load average 84 to 114 | 56 | 34 of 108 | 8.5 |
  | 4 idle cores | 56 | 0 of 27 | 2.96 |
  | 2 idle cores | 56 | 12 of 32 | 5.7 |
  | 2 idle cores | 31, of either mix | 0 of 25 | 2.6 |
  | Five of 2 cores, with the ledger at 1,500 transactions a second | 56 | 20 of 21 | 12.3 |
  | The same at 150 a second, with the new clients on keys of their own | 56 | 17 of 20 | 8.7 |
  | Five of 2 cores | 31 | 0 of 9 | 2.1 |

  No other check failed, though one run on 4 cores and one on 2 were stopped before their histories were checked.
  Within those outages, the longest gap between two commits of any client was
  1.3 s on the shared cores and 1.5 s on five machines, and rounds with no failover failed too. Separate keys were the
  first guess, and were not enough. The five machines, whose network runs through a user-space tunnel, carry only
  about 900 ledger transactions a second with nothing else running. In their first run, some clients also waited 30 s
  on a connection to a machine that had lost power; they now use TCP keep-alive.

  The new clients became the `FEATURES` mix, and `LISTS` is the earlier workload. An independent model review found both
  as strict as before. What remains true is that on a saturated cluster, one client of hot rows can go without a
  commit for much longer than 3 s.

- **A series of conflicts looked like an outage.** On two cores, a `LISTS` writer went 5.8 s without a commit while the
  cluster's longest gap was 351 ms: its eight read-write transactions in a row met conflicts. A writer whose
  transaction fails over 500 ms after its last write now sends an autocommit append, which waits instead of
  conflicting. A model that did not write the change checked it: any 3 s in which a client can commit nothing is still a
  violation. A period that refused only explicit transactions would pass, and was found only by chance before.

## A client for each kind of transaction

The autocommit fallback above weakened the suite: 4 s in which explicit transactions hung and then failed would pass. The
cause was one measure for two things, contention and availability. They are now separate. The contended writers keep
their check, since only they show a lock that a failed node's session still holds. Beside them, 36 probes run one kind of
transaction each on rows of their own, from every node and the wrapper. A probe's outage is the time from its first attempt
to the acknowledgment, so it excludes the delay between transactions and spans round boundaries. On a healthy node it may get
one 40001 for each unplanned change of term, and none in a handover.

All client groups now run together, with 80 more clients that offer 2,400 transactions a second. These mix plain transactions
that never ask for their ID with those that need the coordinator, on the same rows.

### Replies of transactions that abort

| Version | On c58b583 |
|---|---|
| An open transaction asks whether an autocommit append is present, and the final state must have it | Nothing in 7 partitions. The server repeats the lost autocommit statement, so the element arrives after all |
| Half of the writers reveal their ID, which forbids a repeat. A reply also fails if it arrives within a quorum loss in which the writer began | 13 violations in 9 faults |

The second rule does not depend on the commit being lost in the end, so it will survive the replay of open transactions.

### Scaling to two cores

| Version, confined to 2 shared cores, 10 faults | Longest outage, ms | Load average |
|---|---|---|
| Delays multiplied by 4, all clients kept | 6,487 | 36 |
| Delays multiplied by 7, and fewer writers and DDL clients | 2,990 | 31 |
| Batch and DDL probes no longer all woken at once to show progress | 1,614 | 103 |

Given more cores, the first version used six. `FaultsIT` first took the full load wherever it saw eight cores, and all three
tests failed at a load average of 122 to 167, where the cluster reached 500 to 1,000 transactions a second. Besides outages of up to
4.1 s, one 2 s stall caused an election, 2,200 ms after it began; whether the injector or the applier was late was not recorded.
It now takes half of the idle cores. No limit changed.

### Results of the stricter suite

Each run was made once, on 32 cores that other work shared. Outages are in ms.

| Build | Faults | Load average | Transactions a second | Result |
|---|---|---|---|---|
| c58b583 | 9 | 40 to 70 | 1,278 | 13 revealed commits, and 12 outages: 4,657 on a healthy node, 11,111 through the wrapper |
| With [the probation](stalled-successor.md), before replies were held | 31, seed 1 | 49 to 91 | 1,482 | 5 revealed commits, and nothing else. Longest outage 2,170 |
| With both | 31, seed 2 | 103 to 159 | 440 to 1,780 | 18 outages of up to 4,005, and nothing else |
| With both | 31, seed 3 | 58 to 88 | 660 to 2,035 | 8 outages of up to 3,461, and nothing else |

In the three later runs, two stalled disks in a row cost a healthy node's client 950, 1,580 and 1,270 ms.

The last two runs failed. What the histories show:

- Every round with an outage over 3 s had under 750 transactions a second, of about 2,800 offered. Clock jumps, which disturb
  nothing, had outages of 2.0 and 2.4 s in those runs, and of 0.45 s in seed 1.
- In seed 2, only DDL probes and contended writers passed 3 s. The other five kinds stayed under 2.2 s.
- DDL probes share no rows, but all schema changes take one lock. With 11 DDL clients, their median was about 14 times that of
  an explicit transaction: 0.17 s against 14 ms in a fast round, and 2.2 s against 156 ms in the slowest. So that probe measures a
  queue as soon as the machine is saturated.
- A regression was the first guess. But c58b583 and the new build, side by side with clock jumps only at a load average of 77,
  both reached about 465 transactions a second, with outages of 1.9 and 2.4 s.

This points to starvation, and does not prove it. The full load still has to pass 200 failovers on a quiet machine.

At the two-core scale, `--cores 2 --clusters 3 --seed 4` passed 186 faults and 126 failovers, at 161 transactions a second and a
load average of 68 to 124. A stalled successor cost a healthy node's client at most 1,807 ms after a pause, and 2,363 ms after another
stall. The longest outage, 2,931 ms, was a contended wrapper client's in a partial partition.

### The full load on a machine of its own

Four runs of `--failovers 34`, each with two clusters on 32 cores, made 171 failovers and acknowledged 2.56 million transactions. Two failed.

| Seed | Steal | Failovers | Longest wait, ms | Violations |
|---|---|---|---|---|
| 17279497 | 14% | 43 | 2,728 | None |
| 336902652 | 15% | 42 | 4,367 | 5 waits of over 3 s; the three printed were contended writers behind a bridged coordinator |
| 63066190 | 0% | 43 | 2,579 | One reader got 42P01 for a table that another transaction drops and creates |
| 658816169 | 0% | 43 | 2,720 | None |

The histories were not kept. [The 42P01](catalog-load-race.md) and [the longest waits](longest-waits.md) have entries of their own.

### Independent review

A model that wrote none of the suite compared it with that of c58b583, and listed the promises again from the requirements and the manual.

**Verdict: as strict as before, and stricter in what was asked.** Every earlier check, limit and fault remains. The list and outcome
checks only gained rules. Two errors are newly permitted, both only to new clients: 23505 and 23514 for `LOAD`, and the documented 08007
for the wrapper's DDL and `COMMIT` as text. Each new rule has a history that breaks it. The metrics of one run confirmed that local execution
takes part: the coordinator had replayed 1,108 steps, with 3 mismatches.

| Gap | Now |
|---|---|
| Only the revealing writes were checked against durability. A plain read, `FOR UPDATE` or `RETURNING` of a commit that three stalled disks had not synced passed, since that commit survives | Every read is checked |
| A server that replayed nothing passed, with one 40001 for each term | The explicit probe may get none for the first change of term. 14 failovers passed |
| A probe of the wrapper or of a faulty node could get 40P01 | It cannot |

The first version of the read rule reported 12 false violations. A coordinator that cannot receive still ships a write, which its successor
commits and others may read. The rule now covers only readers inside the quorum loss; the revealers always were.

A second model, which wrote none of these three rules, reviewed them. Removing each makes its unit test fail.

| Rule | Verdict |
|---|---|
| Reads against durability | Sound, but it did not check every read. The end of the transaction stood in for the read's time, and a reader that also writes ends only after the quorum loss. Each read now records the time of its reply; two runs of every fault passed that rule |
| Replay of the explicit probe | Sound. An election that no one wins also counts as a term, and then permits one 40001 |
| No 40P01 for a probe | Sound: a probe shares only the schema lock and intent locks, and takes the schema lock first |

It found the two-core floor weaker than c58b583's in one respect. With 7 contended writers, a node has one, so no two share a node or an event loop
unless the wrapper puts them there. Restoring 15 was tried outside the suite, twice for each count, with seven faults on two cores that other work shared.
Contended writers passed 3 s in 7 of 14 rounds with 15, and in 1 of 14 with 7; DDL probes passed it with both. Those cores were too starved to decide it, and the workload is unchanged.

What is weaker than it sounds:

- `FaultsIT` takes its scale from the load average, so one commit can get different loads, and its two-core floor has 7 contended writers where
  c58b583 had 15, and feature clients at a fifth to a seventh of their rate. The floor's total rate is about the old one, 161 against 180 a
  second, and every client now meets all 19 faults. Only the campaign at `--cores 8` is evidence for thousands of transactions a second.
- Nothing fails if the cluster reaches less than the offered rate. Read the campaign's mean.
- Batch and DDL probes are idle for up to 1.6 s, and 11 s on two cores, so one round can miss a 4 s hang of those kinds alone.
- The wrapper's probes may get any number of 40001 while any node is faulty, since the suite cannot tell which node they used. The 3 s still hold.
- A round that expects an election accepts any number, and each permits one more 40001. An election between two rounds is not reported.

| Promise | Why no check covers it |
|---|---|
| One slow replica does not drag commits | Only delays over 3 s count, so followers' 2 s stalls could stop every commit. The 10 s stalls catch an unbounded wait |
| Replay of batches, pipelines and READ COMMITTED, with the same random and clock values | Those may get 40001. Only identity values are compared |
| A session-level advisory lock ends its session with 57P01; `CREATE INDEX CONCURRENTLY` gets 08007 | No client uses them |
| A silent node's locks are released after 0.7 s; an idle transaction takes its locks after 1 s | Bounded only by the 3 s of the contended writers |
| The ID in an 08007 message can be queried | Only IDs that a client asked for are queried |
| Outcomes and keys last seven days; each role has its own keys | Runs are short, and use one role |
| Cancel requests, `lock_timeout`, `SKIP LOCKED`, sequence order | No client uses them under faults; only `statement_timeout` |
| The wrapper restores settings and prepared statements, and is safe in a pool | Its clients change no setting, and use no pool |
| Loss of two disks at a time, of unsynced writes, or of packets; TLS | One disk is lost at a time. The rest needs `remote` or the simulator |

## Results of the earlier suite

### The last check, on commit 8de6cae

Each run was made once, and all four passed. [The campaigns](fault-campaigns.md) have
the totals. On one host, `LISTS` ran seeds 1 to 12 at a load average of 49 to 87, and `FEATURES` seeds 1 to 7 at 89 to
102. Together they had 1,525 uncertain transactions, 689,487 outcome queries and 89,168 checks of values.

The five virtual machines had 2 cores and `--memory 4g` each, and a round trip of at least 2 ms; the clients ran on a sixth.
Each fault lasted at least 4 s, so that its repair could not end an outage within the limit. The exception is the power
loss on all five, which restarted at once. A switchover before a fault put the coordinator on the chosen machine.

| Fault on five machines | Outage with `LISTS`, ms | With `FEATURES` |
|---|---|---|
| Power loss on the coordinator | 762 | 689 |
| The same, after cutting it off from peers and clients | 1,216 | 715 |
| Power loss on a follower and, a second later, the coordinator | 968 | 876 |
| Power loss and an empty disk on the coordinator | 752 | 670 |
| Clocks moved by up to 30 days, and back | 600 | 767 |
| SIGKILL of the coordinator, while the clocks differ | 666 | 636 |
| SIGTERM of the coordinator | 796 | 630 |
| Coordinator paused | 1,134 | 803 |
| Two followers paused | 2,170 | 713 |
| Coordinator and a follower isolated | 1,776 | 672 |
| Coordinator cut off from three followers | 1,006 | 836 |
| Coordinator cannot send | 1,985 | 827 |
| Coordinator cannot receive | 1,659 | 899 |
| Switchover, the longest of 7 and of 5 | 754 | 1,314 |

Only `LISTS` measures writers that use the wrapper, which must first notice that their own node is silent.

The ledger then ran by itself through the three power losses, with 256 clients of stock pgjdbc in a closed loop and
`socketTimeout=1`. It saturated the machines at 429 writes a second and a median of 459 ms. All acknowledged writes, 43,697 after
the warm-up, were stored, and 94 uncertain commits were resolved by ID. After the loss of two nodes, the cluster's gap was
698 ms, but single transactions took up to 3,896 ms, which misses the aim that no client waits over 3 s. Their steps were
not recorded; stock pgjdbc alone needs 2 s to give up on a silent TLS connection.

### On overloaded cores

Two campaigns shared 14 cores with other work, at a load average of 79 to 110: `FEATURES` with seeds 101 to 106 on
commit 5c46659, and `LISTS` with seeds 201 to 204 on bbc30de. They had 270 faults and 182 failovers, and lost or
misreported nothing. Two runs failed, within the same 30 s, in which six JVMs were starting:

| Seed | Violation | What the history and logs show |
|---|---|---|
| 202 | An outage of 5.0 s in a disk stall, with no failover | A wrapper client's read waited 2.5 s on the stalled node. Then came a read, a conflict and a lock wait, of 0.4, 0.9 and 1.2 s. The cluster's longest gap was 379 ms |
| 105 | An outage of 3.1 s after SIGTERM | Batches took 1.4 to 2 s instead of 0.6 s, so the handover held new transactions several times. The client had two conflicts and a commit, of about 1 s each |
| 105 | Two 40001 at READ COMMITTED in that round | A second election, 8 s after the handover. The coordinator answered neither its peers nor its own clients for 500 ms. Starvation is the likely cause; the pause itself was not recorded |

### Before the first release

`scripts/fault-test --failovers 200 --seed 1 --clusters 7` on commit 4cddba8, at a load average of 28 to 79, failed
in seed 4. One autocommit statement got 40001 after 582 ms, where the documented behaviour is a delay and then its
result. That was the only violation in 214 failovers and 252,286 acknowledged transactions, and the longest outage was
2,567 ms.

- **The first guess was wrong.** It was that `DataStatements` had used up its 20 undelayed attempts while the route
  changed. But a deposed coordinator refuses an attempt's first request, which `RoutedTransaction` repeats with a delay
  and without counting it. The history also shows the error at the moment the channel closed, with no retry at all.
- **The cause.** A session treated an Execute as autocommit only if Sync was already in its buffer. Otherwise it ran
  the statement as the start of a pipeline, which is never repeated. A socket read can end anywhere, even on loopback:
  Netty sizes its read buffer by recent traffic, in steps of 16 bytes. The recorded attempt has no operations and ran on
  the coordinator, so it was `quorate_idempotency_status`. As an unnamed statement with a key of six characters, pgjdbc's
  messages for it add up to 97 bytes, with Execute ending at byte 92, so a 96-byte buffer cuts off Sync. The buffer's
  size at that moment was not recorded.
- **The fix.** Outside a transaction, Execute waits for the next message. The protocol promises no reply before Sync or
  Flush. `FailoverTest` sends Sync late, and got the same 40001 before the change.

An earlier campaign, with the corrected library and seven clusters at once on commit 7b7fb8f, passed: 345 faults and
214 failovers in 311 s, with 256,794 acknowledged transactions and 500,903 outcome queries. The first one follows.

`scripts/fault-test --failovers 200 --seed 1 --clusters 3`, after the five fixes: 15 runs, 345 faults
and 214 failovers in 645 s. The 32-core machine was shared, at a load average of 63 to 101, so the
outages are pessimistic. Clients recorded 242,180 acknowledged, 65,530 aborted and 882 uncertain
transactions, and 467,122 outcome queries. The only violation was the election described above, in
seed 5; this campaign ran before the library was corrected. After the correction, the 6 stalls that
had caused 2 elections caused none.

| Fault, 15 times each | Median outage of the worst client, ms | Maximum |
|---|---|---|
| Coordinator killed | 561 | 1,417 |
| Coordinator and a follower killed | 644 | 1,121 |
| Second failure during takeover | 1,405 | 2,965 |
| Coordinator paused | 1,145 | 1,812 |
| One or two followers paused | 1,089 | 2,335 |
| Coordinator isolated | 1,542 | 2,021 |
| Coordinator cut off from three followers | 1,650 | 2,972 |
| Coordinator cannot receive | 1,665 | 2,245 |
| Coordinator cannot send | 1,693 | 2,277 |
| Coordinator's disk stalled for 2 s | 1,059 | 2,500 |
| Coordinator's disk wiped | 694 | 1,383 |
| Clock jumps, which show the floor of this measure | 529 | 726 |

Two maxima are within 35 ms of the limit. Before findings 3 to 5 were fixed, the medians of the four
partitions in this table were 914 to 2,438 ms, over three trials each. A wrapper client whose node has
a stalled disk can wait out the whole stall.

`FaultsIT` took 98 s at a load average of about 60. Confined to two cores of that machine at a load
average of 100, which left it a fraction of them, it had four outages of 3.2 to 3.8 s.
