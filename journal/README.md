# Journal

Each entry records one design decision: the problem, the options, their numbers, and what failed. The figures below
are from the time of the decision, and many are single runs on a busy machine; the entry gives the conditions.
[Performance](../docs/performance.md) has the current figures. Each entry in bugs/ has the finder, the symptom, the cause,
the fix, its cost and its test.

`scripts/generate-journal-index` writes this file from each entry's `Area`, `Decision` and `Measured` lines, and each bug's title and `Status`.

## Benchmarks

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [baseline](baseline.md) | The first whole system is the reference | 10,396-12,545 writes a second, against PostgreSQL's 12,420-13,641 |
| [benchmark-method](benchmark-method.md) | One Poisson schedule for all clients, and three checks of the stored data |  |
| [cost-of-version-3](cost-of-version-3.md) | The cost of the fixes in cluster version 3 is measured for all of them together |  |
| [five-machines](five-machines.md) | A follower forwards a pipeline together with its COMMIT | On hot rows, from 1,942-2,467 writes a second to 4,137-5,244 |
| [measurements-c58b583](measurements-c58b583.md) | The individual runs before local execution | 22,800 writes a second at a p99 under 25 ms, against PostgreSQL's 10,580 |
| [measurements-version-3](measurements-version-3.md) | The figures of the builds up to c8213dc3, which docs/performance.md replaced | 17,800 to 19,900 ledger writes a second at a p99 of 50 to 54 ms, against PostgreSQL's 17,300 to 18,600 |
| [measurements-version-4](measurements-version-4.md) | The figures of the builds from ba47c65f to 63932afe, which docs/performance.md replaced | 22,100 to 24,900 ledger writes a second with four cores for each server, against PostgreSQL's 4,200 to 4,300 |
| [scale-out](scale-out.md) | Keep one log; compress it once for all followers, space the packets to a busy coordinator, and ingest a backlog | Ten learners raise writes from 13,700 a second to 25,500 by medians, and to 40,700 at best. Apply from 150,000 to 246,000. The loss of a zone under 100,000 connections is not survived within 3 s |
| [throughput](throughput.md) | Early lock release, fewer event loops, and ZGC on large heaps, against a roofline | CPU for each write transaction from about 1,700 µs to 670. With spread clients, from 23,200 writes a second to 34,000 |

## Catalog and schema changes

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [catalog-and-schema-changes](catalog-and-schema-changes.md) | The catalog is keys in the row store, held in persistent maps | Creating 1,000 tables from 14.6 s to 3.6-7.9 |
| [catalog-load-race](catalog-load-race.md) | A load compares the stamp before it decodes, and the cache evicts by recency | Loads on a coordinator fell from 1,685 in four faults to none |
| [concurrent-schema-changes](concurrent-schema-changes.md) | Locks are derived from the changed records, and only commits share one lock | An index build no longer blocks an unrelated TRUNCATE; 25 random histories equal their serial runs |
| [definition-meanings](definition-meanings.md) | After DDL, each affected text is bound in the old and the new catalog, and the two traces must be equal | No timings. `DefinitionMeaningTest` runs nine type changes against 15 kinds of definition |
| [indexes-on-functions](indexes-on-functions.md) | An entry only locates a candidate; the row is read and tested | A count of 10,000 rows through a PL/pgSQL function takes 23 to 25 ms instead of 7 to 10; a lookup of one row takes under 1 ms in both |
| [online-schema-changes](online-schema-changes.md) | Validation reads a fixed snapshot, and raising a limit takes no conflicting lock | Under load, no failed transaction, and a longest outage of 93 ms |
| [schema-change-conflicts](schema-change-conflicts.md) | A statement is rerun if it takes a lock that a change committed since its start has held | All 4,385 generated pairs of statements equal a serial order; without the new locks, the 12 known races do not |
| [stored-definitions](stored-definitions.md) | A literal is stored as the text of its value, and a view keeps its old names | Differences from PostgreSQL: from 72 and 10 in one seed to none |
| [system-catalogs](system-catalogs.md) | Rows are derived from the catalog when they are read | A lookup of one table costs two to three times PostgreSQL's |

## Operations and security

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [access-control](access-control.md) | Eight holes, each closed in a way that survives a rolling upgrade |  |
| [cluster-version-4](cluster-version-4.md) | A node gives version 3's results until version 4 is raised, and only c8213dc3 can upgrade one node at a time | One rolling upgrade of five nodes at 414 writes a second lost nothing, with a longest write outage of 156 ms |
| [cluster-version-5](cluster-version-5.md) | Gate the new peer formats and results on a version whose raise from 4 repairs only what they change | The ledger commits 29,452 writes a second against 28,336 before, in the quietest run of each; the other runs follow the host's steal |
| [cluster-version](cluster-version.md) | A replicated version decides which formats may be written |  |
| [diagnostics](diagnostics.md) | Statements are measured in the session, and waits are collected on demand | Costs 0.60-0.74% of CPU samples |
| [disaster-recovery](disaster-recovery.md) | An offline command applies a survivor's whole log to a copy of its rows, and makes it the only voter of a new cluster; outcomes in the lost terms are NULL | No timing; tests check the outcomes of kept, lost and rolled-back transactions on real processes |
| [known-holes](known-holes.md) | A known hole stays only if PostgreSQL has it too, or if no node can detect it. The others are fixed. | Each PostgreSQL result below is one run on a new 15.18 server. |
| [monitoring](monitoring.md) | Each scan and writer gets its relation's counters when it is planned. The table views sum all nodes, and `pg_stat_database` shows one | postgres_exporter 0.11 scrapes with no error |
| [operator-trial](operator-trial.md) | The release archive is operated from the manual alone | A rolling upgrade under load lost none of 40,841 writes |
| [peer-security](peer-security.md) | Mutual TLS with a P-256 key derived from the cluster secret | 128 handshakes from 844-1,201 ms to 217-322 |
| [point-in-time-recovery](point-in-time-recovery.md) | A client archives committed events, and incremental backups use hard links | 308 MB of log in a 57 MB archive, for 34 ms of CPU each MB |
| [snapshots-and-repair](snapshots-and-repair.md) | A snapshot or backup is the files of a RocksDB checkpoint | A 77 MiB checkpoint transfers in 0.74-1.03 s |
| [stale-indexes](stale-indexes.md) | After an upgrade, expression indexes are compared and repaired in place | 50,000 stale entries among 500,000 rows repaired in 33 s |
| [subscriptions](subscriptions.md) | One thread of the coordinator applies groups of the publisher's transactions, each with the position after it. `quorate migrate` compares snapshots after writers have restarted | 24,900 to 28,500 ledger transactions a second on five nodes, against a goal of 24,000. A cutover stopped writes for 1.2 s |

## Replication and failover

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [design-family](design-family.md) | Raft's rules over interleaved transaction events, in a state machine with no I/O | At most 15% of the protocol thread at 300,000 events a second |
| [elections](elections.md) | Candidates defer to the best log, a closed connection starts an election, and the timeout is 500 ms | Simulated median outage after a kill: 24 ms, against 285 without ranking |
| [evidence-before-growth](evidence-before-growth.md) | Refuse a promotion until three voters' logs, or every voter's `--cluster`, name the learner, and always await such a node in a unanimous election | 72 unsafe elections in 684 simulated growths became none |
| [exit-signal](exit-signal.md) | A socket in a private descriptor table closes before a killed process frees its memory | Outage from 399-568 ms to 86-121 |
| [heap-pre-touch](heap-pre-touch.md) | `-Xms` and `-XX:+AlwaysPreTouch` replace the prefaulting and the expansion in the background | 350 lines of code and tests fewer, for a start that is 2 to 7 s longer with 7 GiB |
| [killed-node-sockets](killed-node-sockets.md) | Every node starts the memory holder, which closes its own descriptors. The exit signal is removed | With 4.4 GB resident, clients see a kill after 2-7 ms instead of 690-800, and the write outage is 58-108 ms instead of 510-527 |
| [large-commits](large-commits.md) | A large transaction is sorted as its events arrive | Outage after a commit of 11 million rows: from 33-42 s to 0.13-0.71 |
| [logical-replication](logical-replication.md) | Writers of published tables log self-contained annotations, which any node decodes from its log; slots are replicated state with a lease | One slot on a follower decodes 145,000 to 182,000 ledger transactions a second, and lags 16 to 28 ms at p99 under 12,000; publishing costs writers up to 6% |
| [longest-waits](longest-waits.md) | An isolated node falls silent after 200 ms, and an earlier failover cancels no probation | A wrapper client leaves a bridged coordinator in 1.1 s instead of 1.9; two hung disks still take 2.75 s |
| [old-and-empty-disks](old-and-empty-disks.md) | A restarted node votes only with a high-water mark or after catching up | Without the mark's check, 200 of 2,000 simulator seeds fail |
| [one-round-reads](one-round-reads.md) | The reader asks the coordinator for its commit LSN and, at the same time, just enough voters for their term | One round trip instead of two; with 16 clients, 5 to 20% more writes; a third less CPU on the coordinator's protocol thread and log writer at saturation |
| [outage-bound](outage-bound.md) | Heartbeats carry a timestamp, so that timeouts of consecutive faults do not add up | Simulated fault chains over 3 s: from 274 of 1,440 to 0 |
| [placement](placement.md) | Region, zone and priority are options that nodes report to each other; priority breaks ties after the log, and a switchover does the rest | In the simulator, a new cluster moves its coordinator to the preferred region after 12 s |
| [protocol-groups](protocol-groups.md) | Space groups of commits and of reads by up to 2 ms, but only while threads wait for cores | With one-round reads, 81 to 96 µs of protocol and log CPU for a write at saturation, down from 128 to 145 |
| [rejoin](rejoin.md) | The log is held for an absent member, and a rebuild reuses files | After ten minutes down, ready in 46 s with no snapshot |
| [replica-threads](replica-threads.md) | One protocol thread owns the log sockets, and a group waits at most 1 ms | A third fewer syncs on the coordinator |
| [shedding](shedding.md) | A saturated node is not slow. A slow one sheds only while its symptom lasts, at a rate that its peers' login queues throttle, and its remaining sessions take no locks | A follower whose clients filled its link kept 260 of 750 sessions instead of 4, in one run each; no gain in the longest wait was shown on one host |
| [slow-links](slow-links.md) | Every node pings every member, adds the round trip to a majority to its election waits, and subtracts it from its stall timeouts | At a round trip of 150 ms, 15 of 15 failovers took one term and 1.6 to 2.0 s; before, 22 of 40 took over 3 s |
| [slow-nodes](slow-nodes.md) | Each node compares its round trips and stalls with a majority's; a slow coordinator hands over, and any other slow node sheds its sessions | Median write with a 400 ms round trip on the coordinator: 7 ms, against 2.1 to 4.4 s without a handover |
| [spares](spares.md) | A spare is a role in the logged configuration; the coordinator promotes it, marks the dead voter as outgoing in the same event, and then removes that | In the simulator, 96 of 400 runs with random faults made a replacement, and none lost a commit or exceeded 3 s |
| [stalled-successor](stalled-successor.md) | A successor keeps the takeover's short timeouts for 1.5 s | The next coordinator is ready within 400-700 simulated ms; waits had reached 4.7 s |
| [switchover-under-load](switchover-under-load.md) | Wait, delaying no one, until the open transactions have ended; that time sets the timeout of the next attempt | On a saturated host, `quorate switchover` took 1.1 to 1.5 s instead of 2.5 to 8.2, and the longest delay fell from 1.0-7.2 s to 0.7-1.1 |
| [takeover-warm-up](takeover-warm-up.md) | A follower runs writes on a scratch database at startup | Median switchover gap from 180 to 114 ms, with noise as large |
| [transaction-id-exhaustion](transaction-id-exhaustion.md) | A switchover at three quarters of a term's IDs, and a resignation at seven eighths | Only in the simulator: one new term, with one voter or five |

## SQL

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [application-sql](application-sql.md) | SQL is added where real frameworks stopped |  |
| [client-settings](client-settings.md) | `DateStyle` and `client_encoding` are read through `TypeContext`. Rows, parameters and COPY data are converted where the statement runs; names, reports and notifications when they are sent | psql prints the same bytes as with PostgreSQL 15 for 12 date styles, 45 inputs, and every upper byte of 25 single-byte encodings |
| [composite-keys](composite-keys.md) | Index prefixes are sampled, and a range with more conditions counts as smaller | Order entry from 1,383-1,671 µs to 855-1,053, with two other changes |
| [custom-plans](custom-plans.md) | A statement that reads over 400 rows is planned again for its values | A query on a common value from 1,141-1,482 ms to 6.3-9.6 |
| [databases](databases.md) | Each database has its own lookup maps in one catalog version, and a statement sees only its database's and the shared ones. A template is copied under new OIDs. | The objects that each of 79 recorded scripts leaves are copied, and equal their template after it is dropped. |
| [do-blocks](do-blocks.md) | A `DO` block is one statement. It had no variables or loops until [PL/pgSQL](plpgsql.md) replaced its interpreter |  |
| [executor-model](executor-model.md) | All operators of an execution share one frame of slots | A prepared point read takes 109-159 ns |
| [index-bounds](index-bounds.md) | `ImpliedBounds` derives every bound that a condition does not state, and the condition stays a filter. A row comparison limits the key of one span. | 23 selective queries over 20,000 rows read at most twice PostgreSQL 15's rows plus five (`RowsReadIT`). |
| [literal-templates](literal-templates.md) | The syntax tree and the binder approve each literal that becomes a parameter | Differences from PostgreSQL: from 61 in one seed to none in 30 |
| [obsolete-plans](obsolete-plans.md) | Every use of a table compares the plan's commit with the table's last change | Not timed; `ObsoletePlanTest` combines statements, concurrent changes and isolation levels |
| [parallel-queries](parallel-queries.md) | Fork and join over batches of key ranges | `count(*)` of 3 million rows from 470-583 ms to 82-94 |
| [partitioning](partitioning.md) | Readers see every leaf with the root's column positions, writers use each leaf's own writer, and pruning reuses index bounds | Two scripts of 190 statements match PostgreSQL 15, hash placement included |
| [plan-cache](plan-cache.md) | Statements and plans belong to the node | A point `UPDATE` from 32-71 µs to 1.5-2.8 |
| [plpgsql](plpgsql.md) | Bodies compile to closures over typed slots, their statements nest in the caller's, and code that commits runs in inner transactions | 87% of PostgreSQL's `plpgsql` test before triggers; the ledger as functions commits 24,000 to 27,400 a second against PostgreSQL's 5,000 to 6,500, with four cores for each server |
| [postgres-results](postgres-results.md) | An own regular expression automaton, rewritten templates and correctly rounded floats | Differences in `exp`: from 1,096 of 20,599 arguments to 12 |
| [printed-definitions](printed-definitions.md) | The catalog keeps compact text. Printing binds it, writes the implicit casts and the resolved names into the tree, and uses PostgreSQL's layout | Of 2,871 definitions of 12 public schemas, 137 were printed differently from PostgreSQL; now none. Regression statements that differ in printed views and indexes fell from 77 to 17 |
| [public-schemas](public-schemas.md) | A schema counts as supported when its operations and its dumps give PostgreSQL's results | 19 of 25 ledgers, queues and audit schemas load, 3 fail only as they do on PostgreSQL, and 3 need refused features. Running the operations of 13 found two gaps that loading had hidden |
| [query-planner](query-planner.md) | One top-down pass, and index probes that switch to a hash table | The switch: a million-row NOT EXISTS from 10 s to 4.0-4.6 |
| [regression-suite-differences](regression-suite-differences.md) | Fix each silent difference from PostgreSQL's regression suite that changes a row, value or count. Keep unspecified orders, equivalent printed definitions, and input that has one meaning | Of 27,527 statements, 85.3% have PostgreSQL's result and 152 differ silently, against 54.6% and 265 on c8213dc3 |
| [routines-and-triggers](routines-and-triggers.md) | Stored text qualifies a call with its routine's OID; the planner treats IMMUTABLE routines as STABLE; AFTER triggers and foreign-key events form one queue | PostgreSQL's result for 93% of `create_function_sql`, 97% of `create_procedure` and 86% of `triggers`, in the first run |
| [row-security](row-security.md) | A policy's conditions are hidden views, bound behind a barrier; one `WriteTarget` resolves views, privileges and policies for every write | A policy on every ledger table costs 2.5 to 8.3% of the throughput, and 7% more CPU on the session's node |
| [security-barriers](security-barriers.md) | Only leakproof conditions pass a `Barrier` node, which a view gets from `security_barrier` or from its reader's privileges. | No timings. `ViewBarrierTest` checks eight conditions on six kinds of view, and seven index plans. |
| [spilling](spilling.md) | Mapped hash tables, packed sort prefixes, and moving window frames | A spilled join from 8.7-12.6 s to 4.5-5.3 |
| [sql-parser](sql-parser.md) | A recursive-descent parser with no backtracking | 1.9-4.4 µs for a ledger statement, against JSqlParser's 54-130 |
| [temporary-tables](temporary-tables.md) | Rows are replicated, and definitions are session state |  |
| [user-defined-types](user-defined-types.md) | A domain is an annotation of its base type, a row type has its relation's OID, and only GIN has its own index structure | PostgreSQL's regression files, statements with the same result: domain 3% to 99%, rowtypes 39% to 68%, bit 0% to 100%, rangetypes 10% to 94%, multirangetypes 5% to 94%, matview 30% to 93% |
| [value-representation](value-representation.md) | Plain objects, with one class for each family of types | Over 34 function workloads, a median of 0.78 times PostgreSQL's time |

## Sessions and clients

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [admission-control](admission-control.md) | A high admission limit, lock grants by earliest waiter, and slower keep-alives | In overload, from 1,980 writes a second to 4,430, with other changes |
| [full-size-2](full-size-2.md) | Bound what a node has in flight, because its network queue fails before its CPU does. Next, make the clients' logins cheaper | A follower's pause of 5 s delays healthy clients for 1.1 to 3.3 s and its own for 3.3 to 7.1, against 14.9 in [the first run](full-size.md). At four times the capacity, 87 to 98% of it commits, against 30 to 45% |
| [full-size](full-size.md) | Bound the storms of logins first, then the cluster's own reactions to an overload, and only then the round trips | A typical write takes 66 ms against a limit of 28; a follower's pause of 5 s delays clients for 14.9 s |
| [jdbc-wrapper](jdbc-wrapper.md) | A 1 s read timeout, and the transaction's ID before COMMIT | Wait on a paused node from 2.0-2.2 s to 1.0-1.2; costs 8-18% of throughput |
| [load-generator](load-generator.md) | `freight.sh` runs pgjdbc on a few threads that each poll their own sockets | 34,000 clients at 12,000 writes a second take 4.0 to 6.1 cores, by host, down from 6.7 |
| [login-limiter](login-limiter.md) | Each loop starts a few handshakes in an iteration, within a window that shrinks with packet loss. The others wait before their first reply | At full size, a follower's pause of 5 s from 1.93 logins a session and 7,779 timeouts on healthy nodes to 1.00 and none. Its own clients still wait 4 to 6 s with stock pgjdbc |
| [login-storm](login-storm.md) | Keep the heap from growing in a backlog, never starve the collector, and close a killed node's sockets at once. Leave the login itself as it is | On separate machines, the longest wait after a kill from 7-17 s to 1.3-2.0 s. After the loss of a zone, from 25-40 s and up to ten elections to 4.8-5.6 s and one |
| [loop-affinity](loop-affinity.md) | While a node with one loop for each core is busy, pin each loop to a core and lower the priority of background threads | With four cores a node, a closed loop went from 15,700-20,500 writes a second (p99 25-32 ms) to 18,200-21,500 (19-24 ms) |
| [loop-scheduler-review](loop-scheduler-review.md) | Sharing stays. Pinning stays only for nodes of up to four cores. Each has a switch | Sharing saves a quarter of the loops' CPU on one host. Pinning lowers the p99 by a third with four cores, and gains nothing with eight |
| [many-connections](many-connections.md) | Clients keep off the coordinator, and the load generator has few carrier threads | The longest delay in a kill from 7.3-12.5 s to 0.6-0.7; the load generator from 11.1 cores to 7.3 |
| [memory-budget](memory-budget.md) | One budget that fails its largest consumer | Peak resident memory at `--memory 2g` from 2,240 MiB to 1,848 |
| [overload-pacing](overload-pacing.md) | Long statements are paced to the collector, the cores and the log | From two elections in 200 s of the mix to none from pauses in ten minutes; rows of 30 MB can still exceed `--memory` |
| [overload](overload.md) | Slow clients keep their locks deferred, and a wait for rows has a deadline in an overload | On a starved host, the longest request from 24-30 s to 3.0-3.4 |
| [range-claims](range-claims.md) | A waiting batch claims the rest of its range against first locks | The batch is no longer the longest wait; not measured by itself |
| [reconnect-storm](reconnect-storm.md) | A long warm-up through forwarding and replay, and no unloading of compiled code | At half scale, the successor's compile time from 7.7 s to 2.9. At full scale, with pacing and five other changes, from 9.3 s to 2.2-2.6 in seven trials of eight on a quiet host |
| [resource-mix](resource-mix.md) | An independent, seeded mix of memory-hungry loads runs beside the ledger | Three defects fixed, and the elections that pacing then removed |
| [session-forwarding](session-forwarding.md) | Statements are forwarded, with predicted replies and whole pipelines | Autocommit through a follower from 4,939-6,481 a second to 8,666-10,825 |
| [session-memory](session-memory.md) | An idle session holds no buffer, thread or plan | About 4 KB of heap for each TLS connection |
| [shared-loops](shared-loops.md) | Under CPU contention, a few threads poll all event loops | From 22,500 writes a second to 26,500, or 32,700-34,000 with huge pages. Sized for latency, p99 at 12,000 a second from 400-1,150 ms to 12-58 |
| [statement-path](statement-path.md) | Send the replies of one loop iteration together, and repeat an access log without a statement object. Keep the chain of futures | 3 to 7% less CPU for a request from batched sends, and 21 KB to 16 KB allocated for a replay. Four cores a node carry about 20,000 ledger writes a second, as before |
| [statement-threads](statement-threads.md) | Short statements run on the event loop, and long ones on platform threads | A third less CPU than virtual threads |
| [tail-latency](tail-latency.md) | An idle loop of the load generator runs a sibling that is late, and loops read resident files from a third of the block cache | With 34,000 connections and 12,000 writes a second, the write p99 from 87 to 16 ms. The stalls were the generator's, not the server's |
| [transaction-pacing](transaction-pacing.md) | An event loop starts a few transactions in each iteration | Nothing by itself; it keeps open transactions short in a backlog, and bounds the queue |
| [transaction-window](transaction-window.md) | Each event loop keeps about 150 blocks open past the capacity, and more where a probe shows latency and not a queue | On five machines at 1.3 and 4 times the capacity, 99% and 91% of it commit; before, 30-45% did at 4 times |
| [whole-load](whole-load.md) | Keep the defaults, and report the p99 as missed | 12,000 writes a second for ten minutes at a p99 of 38.5 ms, and of 43.3 with a later build at 1.1% steal; 24.3 ms for three minutes with five cores for each node |
| [write-packets](write-packets.md) | Remove the packets, reads and timers that carry nothing. Keep the fourth internal round trip | A follower's TCP segments for a write from 33.8 to 30.0, and 5 to 9% less CPU in its event loop |

## Storage

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [bulk-and-scan-speed](bulk-and-scan-speed.md) | A multiplied key hash, and a reused JNI buffer | A lock table insertion from 963-1,319 ns to 546-652 |
| [bulk-loads](bulk-loads.md) | Parse and sort on helper threads, compress the log, and ingest groups of write buffers | 110 million shipments load in 650 s on one node with four cores; index builds still take twice as long as PostgreSQL's |
| [bulk-writes](bulk-writes.md) | New storage takes no locks, and ordered input is not sorted | `pgbench -i` from 20.1 s to 8.7, with the write buffer |
| [compaction-pacing](compaction-pacing.md) | In a store beyond its block cache, compactions take half a core unless a writer depends on them | One node's compaction from 0.6-1.0 cores in a second to 0.3-0.7. The effect on the whole load's p99 was not measured by itself |
| [compaction-priority](compaction-priority.md) | Compaction threads run under `SCHED_IDLE`, unless that starves them | With 34,000 connections, the median second's p99 from 46 to 37 ms |
| [compaction-space](compaction-space.md) | Bulk writers wait while the base level is over 1.5 times its target | A load of 25 million shipments peaks at 16 GB on five nodes, of which 3 GB are logs |
| [empty-ranges](empty-ranges.md) | Each table remembers the ranges that hold only tombstones | A priority queue after 12 s: from 3,038-3,535 µs a job to 518-611 |
| [key-and-row-encodings](key-and-row-encodings.md) | Variable-length ordered keys, length-prefixed fields and binary jsonb | A jsonb member lookup from 391-438 ms to 51-174 |
| [large-data](large-data.md) | One cold read in eight fills the block cache, a purge marks no file for compaction, and scans skip spans of commits | From 5,600-8,500 writes a second to 19,700-21,400, with a larger memory limit too. Spans, on five machines: from 7,000 to 11,300 |
| [load-pipeline](load-pipeline.md) | Keep a load's files out of compaction, skip the row cache, and leave the statement's thread only copying | `pgbench -i` from 8.9 s to 4.3-4.7, against PostgreSQL's 3.4-3.8; an index from 2.3 s to 1.1-1.3, against 1.0; a restore takes 2.7 times as long as PostgreSQL's |
| [log-format](log-format.md) | Checksummed frames in recycled, zero-filled segments | Median write and sync from 801-879 µs to 368-446 |
| [prefix-cache](prefix-cache.md) | Cache the rows under a scanned key prefix as one entry, update cached rows in place, and give appended rows an eighth of the cache | RocksDB fell from 12% of a follower's event loops to 4%, and the follower's CPU by about 3%. With the other changes below, 25,000 writes a second had a p99 of 21 ms for 70 s |
| [restart-reads](restart-reads.md) | One pass verifies the log, indexes it and rebuilds the applier's buffers | A start with 600 MB of held log reads 0.71 GB instead of 1.85 GB |
| [row-store-layout](row-store-layout.md) | Leveled compaction with a fan-out of 6, filter partitions of 6,500 keys, and reads on the event loop while the page cache holds every file | In a scaled model of 110 million shipments, compaction fell from 28 to 18 µs for each transaction. The whole load on 80 million had a p99 of 27 and 109 ms |
| [row-store](row-store.md) | RocksDB with sorted apply batches and an off-heap row cache | The cache saves about 13% of the event loops' CPU |
| [short-scans](short-scans.md) | Inline key prefixes for validation; no iterator pool and no C API | Validation from 10.5% of the profile to 4.2% |
| [write-buffer](write-buffer.md) | Sorted runs in Java are drained into the memtable | Apply from 40-43 µs a transaction to 14-18 |

## Testing and reviews

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [bug-round](bug-round.md) | Each bug was fixed by its kind, and independent testers tried the fixes; the search is not exhausted | 437 bugs were recorded, of which 411 are fixed and 26 open |
| [cost-of-fixes](cost-of-fixes.md) | Each correctness fix is measured by coverage and by CPU samples on its lines | 1.2% of the server's CPU in all, and at most 0.5% for one |
| [design-review](design-review.md) | Three model reviews of structure, resource use and concurrency |  |
| [differential-testing](differential-testing.md) | Statements from a typed grammar are compared with PostgreSQL | After the fixes, one difference in 100,000 expressions |
| [fault-campaigns](fault-campaigns.md) | Keep the runs of the fault suite here, and only their conclusion in the manual | No run has lost or misread data. On overloaded hosts, runs miss the required rate and the three seconds |
| [fault-testing](fault-testing.md) | Recorded histories of real processes are checked against each promise | 13 revealed commits and 12 outages over the limit found in c58b583 |
| [routing-simulator](routing-simulator.md) | Real sessions and forwarding, checked against a serial model | Eight defects fixed; all 32 mutations detected |
| [simulator](simulator.md) | Real replicas on a simulated clock, judged by their effects | About 16 ms of CPU for each seed |
| [specification-review](specification-review.md) | Three model reviews against the protocol's and the libraries' documents |  |

## Transactions

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [builds-beside-writers](builds-beside-writers.md) | A serializable `CREATE TABLE AS` or materialized view build validates its reads; only a temporary target is serialized at its snapshot | Correctness only. A build of over 1.5 s beside steady writers now gets 40001 unless it runs at READ COMMITTED |
| [catalog-reads](catalog-reads.md) | Name lookups and catalog queries are validated, by ID |  |
| [concurrency-control](concurrency-control.md) | Locked writes, reads validated by column and predicate, and a snapshot that advances |  |
| [constraints](constraints.md) | Keys are locked whether present or not, and one deferred check serves every case | 50,000 upserts in 232-319 ms, against PostgreSQL's 433-556 |
| [hot-row-locks](hot-row-locks.md) | A commit spins briefly for a lock, and a release wakes two commits | One row: from 2,950 writes a second to 16,400 |
| [idempotency-keys](idempotency-keys.md) | A key is an ordinary write, under a prefix for each day of uptime | Disk at 12,000 keys a second: from 1.4 TB to 340 GB, extrapolated |
| [local-execution](local-execution.md) | Statements run on the session's node, and the coordinator repeats them at COMMIT | On five machines, from 7,070 writes a second to 17,600 |
| [notifications](notifications.md) | NOTIFY writes a reserved key, which the applier passes to a listener instead of the row store. Channels travel with the session's settings | 600 notifications through a kill of the coordinator arrive once and in order |
| [read-committed-routing](read-committed-routing.md) | Run each statement on the session's node, and have the coordinator lock and validate it before the reply. Defer no lock | From 15,900-16,300 ledger writes a second to 17,500-18,200, which is 80 to 91% of the default level's in the same run |
| [read-committed](read-committed.md) | A statement keeps its snapshot and rechecks the locked row |  |
| [rerun-side-effects](rerun-side-effects.md) | A discarded attempt restores the session's state, or forbids the rerun |  |
| [routing-by-effects](routing-by-effects.md) | Functions declare effects, one function routes by them, and a replica refuses what it cannot do | Every combination of effect and route passes through a view or a default. No timing was taken |
| [skip-locked](skip-locked.md) | `SKIP LOCKED` validates the added rows that no other worker has taken | Costs no retries on a FIFO backlog, and 29% with priorities |
| [spilled-transactions](spilled-transactions.md) | A large transaction keeps its locks and writes in a scratch store, and logs its final rows in key order at its commit | At `--memory 2g`, from a refusal at 1.8 million narrow rows to 20 million beside the ledger |
| [statement-frames](statement-frames.md) | A frame owns a statement's snapshot, write position and cursors, and each fetch is an ordinary statement that resumes one | Five expected failures pass. 480 generated transactions with interleaved portals match PostgreSQL 15 |
| [undurable-commits](undurable-commits.md) | An update is evaluated on every value that a failover could leave | Costs 0.3 µs an update, and 30 ns for each pending version |

## Bugs: 

- [](bugs/streamed-reader-fails-in-failover.md)

## Bugs: fixed

- [A serializable lock by key missed an absent key of a partitioned table](bugs/absent-partitioned-key-is-not-locked.md)
- [An added column captured the parameter of a body](bugs/added-column-captures-body-parameter.md)
- [`ADD COLUMN` took quadratic time in the number of partitions](bugs/added-column-is-quadratic-in-partitions.md)
- [`ADD COLUMN` got 2BP01 if a body had an unqualified column of that name](bugs/added-column-refused-under-body.md)
- [A new column shifted the values after `*` in a body](bugs/added-column-shifts-body-select-list.md)
- [Adding a field did not rebuild an index on a function's result](bugs/added-field-skips-function-index.md)
- [pg_advisory_xact_lock returned without its lock](bugs/advisory-lock-not-taken-when-stale.md)
- [pg_advisory_unlock released nothing in a READ ONLY transaction](bugs/advisory-unlock-ignored-in-read-only.md)
- [An aggregate's state could skip the check of its domain](bugs/aggregate-state-skips-domain-check.md)
- [regproc and regtype constants were not tracked](bugs/alias-constants-lose-their-objects.md)
- [Several type changes in one ALTER TABLE stored wrong values](bugs/alter-types-use-converted-values.md)
- [A session kept its cached sequence values after a rolled-back `ALTER SEQUENCE`](bugs/altered-sequence-keeps-cache.md)
- [Any role could turn off log_statement](bugs/any-role-disables-logging.md)
- [A continued copy of the archive could not be restored](bugs/archive-copy-is-unreadable-after-continuation.md)
- [`archive list --since` showed commits from before the archiver started](bugs/archive-list-ignores-period.md)
- [archive list showed the batches of a bulk load as transactions](bugs/archive-list-misreports-bulk-load.md)
- [archive list --table missed a partitioned table](bugs/archive-list-misses-partitioned-table.md)
- [`archive list --table` missed the transactions of its table](bugs/archive-list-misses-qualified-table.md)
- [`archive list` showed a large `COPY` as a discard](bugs/archive-list-reports-copy-as-discard.md)
- [One wide row stopped the log archive for good](bugs/archive-stalls-on-wide-row.md)
- [asyncpg lost rows of a `COPY TO` that took over 250 ms](bugs/asyncpg-copy-out-loses-rows.md)
- [`ATTACH PARTITION` adopted a `NO INHERIT` check](bugs/attach-adopts-no-inherit-check.md)
- [`ATTACH PARTITION` checked its rows against obsolete bounds](bugs/attach-checks-obsolete-ancestor-bounds.md)
- [A routine could not add a partition while its caller only read the parent](bugs/attach-refused-in-reading-statement.md)
- [In autocommit, a deferred foreign key was checked before the deferred triggers](bugs/autocommit-checks-precede-deferred-triggers.md)
- [A timeout between two autocommit attempts was lost](bugs/autocommit-retry-loses-timeout.md)
- [An automatic SAVEPOINT that is the first to meet a failover fails](bugs/automatic-savepoint-meets-failover.md)
- [With automatic savepoints, a lost transaction could not be ended](bugs/automatic-savepoint-prevents-rollback.md)
- [A cancel during a driver's SAVEPOINT missed a long statement](bugs/autosave-discards-cancel-of-long-statement.md)
- [With pgjdbc's autosave, a cancel during the automatic SAVEPOINT was discarded](bugs/autosave-discards-cancel.md)
- [With pgjdbc's autosave, a failed SAVEPOINT silently undid the previous statement](bugs/autosave-undoes-previous-statement.md)
- [A default idle timeout could end a backup](bugs/backup-inherits-idle-timeout.md)
- [Four interrupted backups blocked the next for a minute](bugs/backup-refused-after-four-interruptions.md)
- [A locking join over a barrier view omitted a row after a lock wait](bugs/barrier-view-lock-skips-rows.md)
- [A batch with wide parameters got no keep-alive](bugs/batch-gets-no-keep-alive.md)
- [A batch with generated keys hung at sizes that PostgreSQL handles](bugs/batch-with-keys-deadlocks.md)
- [`BETWEEN` refused a composite operand](bugs/between-refuses-composite-operand.md)
- [BETWEEN refused rows of one composite field](bugs/between-refuses-one-field-rows.md)
- [A binary `FETCH` from a text cursor blocked its event loop](bugs/binary-fetch-blocks-event-loop.md)
- [A binary FETCH converted the rows from text](bugs/binary-fetch-goes-through-text.md)
- [A binary subscription refused an array of an enum](bugs/binary-subscription-refuses-enum-array.md)
- [Binary input accepted an `xid8` that text input refuses](bugs/binary-xid8-out-of-range.md)
- [The snapshot of a Bind ignored another transaction's table lock](bugs/bind-snapshot-ignores-table-lock.md)
- [A statement on a worker kept its lock on a deleted row](bugs/blocking-wait-keeps-lock-on-deleted-row.md)
- [A new type captured the array type's name in a body](bugs/body-array-type-name-is-captured.md)
- [Checking a body ran a role's function as the superuser](bugs/body-check-runs-domain-as-superuser.md)
- [A body did not depend on the columns that it reads](bugs/body-ignores-column-changes.md)
- [The star of a `BEGIN ATOMIC` body followed new columns](bugs/body-star-follows-new-column.md)
- [A bound write read its parameters in a later encoding](bugs/bound-parameter-has-later-encoding.md)
- [A bound query that read only through a function missed the snapshot of its Bind](bugs/bound-portal-misses-function-snapshot.md)
- [A bound portal followed a later search path, and an unnamed statement inferred its types again](bugs/bound-portal-resolves-names-late.md)
- [Buffered rows kept the output settings of their computation](bugs/buffered-rows-keep-output-settings.md)
- [`COMMENT ON TYPE int4` said that the type does not exist](bugs/built-in-type-does-not-exist.md)
- [The built-in `uuid_generate_v4` hid a user's](bugs/built-in-uuid-function-hides-user-function.md)
- [A statement combined revoked privileges with newer rows](bugs/bulk-insert-ignores-revoke.md)
- [A bulk insert omitted a partition that was newer than its plan](bugs/bulk-insert-keeps-obsolete-plan.md)
- [A load without a primary key stored fewer rows than it reported](bugs/bulk-insert-overwrites-rows-without-primary-key.md)
- [The new limit on the log refused bulk loads larger than --max-log-size](bugs/bulk-load-aborts-own-transaction.md)
- [A bulk load and a switchover waited for each other](bugs/bulk-load-blocks-switchover.md)
- [A load omitted a partition that was rewritten while it ran](bugs/bulk-query-omits-rewritten-partition.md)
- [A cached plan skips the write of a domain's check in a literal](bugs/cached-plan-skips-domain-check.md)
- [Cached plans retained every obsolete catalog](bugs/cached-plans-retain-catalogs.md)
- [A statement used sequences and names from before its function's DDL](bugs/caller-keeps-catalog-after-nested-ddl.md)
- [A cancel spared its own FETCH and failed the next](bugs/cancel-fails-later-fetch.md)
- [A completed cancel failed a later statement if a cursor was open](bugs/cancel-fails-later-statement.md)
- [A write that was canceled in a failover ran again and committed](bugs/cancel-lost-in-failover.md)
- [A canceled pg_advisory_lock was granted later](bugs/canceled-advisory-upgrade-is-granted.md)
- [The FETCH after a canceled one omitted rows](bugs/canceled-fetch-skips-rows.md)
- [The 57014 of a ROLLBACK TO reaches the next statement](bugs/canceled-rollback-fails-next-statement.md)
- [A cascade left a partitioned table's `OLD TABLE` empty](bugs/cascade-omits-partition-rows-from-old-table.md)
- [`DROP COLUMN ... CASCADE` got 2BP01 for a column that a body writes](bugs/cascade-refused-for-written-column.md)
- [An unindexed cascade scanned its table after each trigger that wrote](bugs/cascade-rescans-after-each-trigger.md)
- [A snapshot that caught up during a commit could later get a needless 40001](bugs/catch-up-loses-snapshot.md)
- [A member's catch-up postponed the switchover to a preferred voter](bugs/catch-up-postpones-priority-switchover.md)
- [A catch-up stopped at a table or publication that it did not need](bugs/catch-up-replays-dropped-table.md)
- [After a backward clock jump, the fault suite's nodes spun](bugs/clock-jumps-starve-fault-runs.md)
- [After a clock was set back, a failover aborted transactions whose locks no one else had held](bugs/clock-step-refuses-replay.md)
- [A brief clock step made restore --to-time omit later commits](bugs/clock-step-truncates-restore.md)
- [Closed cursors and the plans of partitions retained uncounted heap](bugs/closed-cursors-and-partition-plans-retain-heap.md)
- [Closing a paused portal got 57014 without a cancel](bugs/closing-paused-portal-gets-57014.md)
- [A column from COLLATE "default" gave different results on different nodes](bugs/column-collation-differs-by-node.md)
- [One PEM file with the certificate and its key was refused](bugs/combined-pem-is-refused.md)
- [A comment with an asterisk turned off the wrapper's failover](bugs/comment-defeats-failover.md)
- [`ON COMMIT DELETE ROWS` missed a deferred trigger's rows](bugs/commit-action-misses-deferred-trigger-rows.md)
- [A commit discarded the checks of constraints that were newer than its start](bugs/commit-discards-newer-deferred-checks.md)
- [The wrapper reported 40001 for a query that had committed](bugs/committed-query-gets-40001.md)
- [A committed wide UPDATE stopped its slot](bugs/committed-wide-update-stops-slot.md)
- [A comparison with a domain over an array rounded and checked its other operand](bugs/comparison-infers-array-domain.md)
- [Concurrent transactions could together exceed the catalog's limit](bugs/concurrent-changes-exceed-catalog-limit.md)
- [Concurrent table copies refused each other's memory](bugs/concurrent-copies-refuse-each-other.md)
- [DDL that began while a load committed deleted the loaded rows](bugs/concurrent-ddl-discards-committed-load.md)
- [Concurrent DDL ignored a function's result type](bugs/concurrent-ddl-ignores-result-type.md)
- [CREATE INDEX CONCURRENTLY blocked and aborted writers](bugs/concurrent-index-blocks-writers.md)
- [CREATE INDEX CONCURRENTLY ignored lock_timeout and deadlocks](bugs/concurrent-index-ignores-lock-timeout.md)
- [`CREATE INDEX CONCURRENTLY` skipped the checks of other DDL](bugs/concurrent-index-skips-definition-checks.md)
- [ON CONFLICT did not find a partial index whose predicate it implied](bugs/conflict-predicate-inference.md)
- [A full node's refusal reached pgjdbc as "The server does not support SSL"](bugs/connection-limit-reported-as-no-ssl.md)
- [COPY with a condition on a generated column skipped every row](bugs/copy-condition-reads-generated-column.md)
- [A `COPY` with a foreign key or a serial column got 40001 from unrelated DDL](bugs/copy-fails-beside-unrelated-ddl.md)
- [A large COPY got 54000 after a concurrent ANALYZE, or with a deferrable constraint](bugs/copy-loses-bulk-path.md)
- [A bulk `COPY` lost the rows that a domain's check inserted](bugs/copy-loses-rows-of-domain-check.md)
- [A subscription never copied a table of several large rows](bugs/copy-of-large-rows-never-fits.md)
- [One row of padded arrays ended each coordinator](bugs/copy-row-of-arrays-exhausts-heap.md)
- [After a COPY timed out, each query got the previous query's rows](bugs/copy-timeout-returns-wrong-rows.md)
- [`COPY TO` in SJIS wrote a yen sign as an unescaped backslash](bugs/copy-to-sjis-emits-unescaped-backslash.md)
- [COPY ... WHERE and conflict targets ignored the time zone and search path](bugs/copy-where-ignores-time-zone.md)
- [COPY stored zero for a bare number in an interval array](bugs/copy-zeroes-interval-array.md)
- [A volatile CTE was reused for outer rows with equal values](bugs/correlated-volatile-cte-cached.md)
- [CREATE TABLE AS and SELECT INTO refused parameters](bugs/create-table-as-parameters.md)
- [CREATEROLE could set the password of a REPLICATION role](bugs/createrole-takes-over-replication-role.md)
- [After a lost INSERT, currval returned a value that the successor issued again](bugs/currval-reveals-undurable-value.md)
- [currval returned a discarded value after a redraw](bugs/currval-stale-after-redraw.md)
- [currval was stale after a MERGE inserted only in its replay](bugs/currval-stale-after-replayed-merge.md)
- [A cursor ignored DDL on a partition that it had yet to reach](bugs/cursor-misses-partition-change.md)
- [A cursor returned what was committed after its DECLARE](bugs/cursor-reads-past-declare.md)
- [An unread cursor used the settings of its DECLARE](bugs/cursor-uses-settings-of-declare.md)
- [A custom plan merged two grouping keys](bugs/custom-plan-merges-grouping-keys.md)
- [A null parameter skipped its domain's `NOT NULL`](bugs/custom-plan-skips-domain-check.md)
- [A cutover dropped the reverse slot of another database](bugs/cutover-drops-reverse-slot-of-other-database.md)
- [A cutover completed beside a prepared transaction](bugs/cutover-ignores-prepared-transaction.md)
- [The cutover refreshed a view in another time zone than its owner's](bugs/cutover-refreshes-view-in-other-zone.md)
- [The cutover filled materialized views in UTC](bugs/cutover-refreshes-views-in-utc.md)
- [A row store without its manifest was never quarantined](bugs/damaged-current-file-never-rebuilt.md)
- [A log that was cut at startup forgot the voters that it had promoted](bugs/damaged-log-after-reboot-forgets-voters.md)
- [An open transaction behind a damaged event blocked every rebuild](bugs/damaged-log-blocks-rebuild.md)
- [A node that met a damaged block while it started halted](bugs/damaged-rows-at-start-halt.md)
- [A database's default role stopped backups and the archiver](bugs/database-role-default-stops-archiver.md)
- [`default` in a `DateStyle` ignored the session's initial value](bugs/date-style-default-ignores-initial-value.md)
- [DECLARE ran side effects with no FETCH](bugs/declare-runs-side-effects.md)
- [One wide row ended each node that streamed it to several slots](bugs/decoding-wide-row-ends-nodes.md)
- [One deep CHECK made every rename fail](bugs/deep-check-breaks-every-rename.md)
- [A handled violation of a default partition committed a cycle](bugs/default-partition-violation-is-not-validated.md)
- [The catalogs printed a default's constant as it was typed](bugs/default-printed-as-typed.md)
- [A deferrable unique constraint stopped a subscription](bugs/deferrable-unique-stops-subscription.md)
- [An update of one child postponed the deferred checks of all others](bugs/deferred-check-follows-another-rows-update.md)
- [The deferred check of an updated child ran too early](bugs/deferred-check-of-an-updated-child.md)
- [A deferred unique or exclusion check deadlocked with an update of the conflicting row](bugs/deferred-duplicate-deadlocks-with-update.md)
- [A deferred foreign key locked its parent row at the write](bugs/deferred-foreign-key-locks-early.md)
- [A statement behind a deferred lock wait had no timeout, cancel or keep-alive](bugs/deferred-lock-wait-ignores-cancel.md)
- [The notices of deferred triggers preceded those of their statement](bugs/deferred-notices-precede-statement.md)
- [A deferred trigger's schema change leaked its transaction](bugs/deferred-trigger-ddl-leaks-transaction.md)
- [A deferred trigger's schema change was stored but not announced](bugs/deferred-trigger-ddl-splits-catalog.md)
- [A deferred trigger had the names from before a rename](bugs/deferred-trigger-keeps-old-names.md)
- [A commit fired all deferred triggers before it checked constraints](bugs/deferred-triggers-precede-checks.md)
- [A body called an overload that another role created later](bugs/definer-body-calls-later-overload.md)
- [A new index or check did not conflict with a change of what its function uses](bugs/definition-does-not-lock-through-function.md)
- [The rows of a portal could have other columns than its description](bugs/described-portal-returns-other-columns.md)
- [`quorate dev` started an empty cluster beside restored data](bugs/dev-ignores-restored-directory.md)
- [`quorate dev` printed a restart command without shell quoting](bugs/dev-restart-command-unquoted.md)
- [`DifferentialIT` stopped at seeds from 910001 and 920001](bugs/differential-seeds-stop-without-a-difference.md)
- [DISCARD ALL returned before its advisory locks were released](bugs/discard-all-returns-before-unlock.md)
- [A READ COMMITTED statement kept the lock of a key that it had skipped](bugs/discarded-lock-causes-deadlock.md)
- [A waiter was queued before it released a lock that it did not need](bugs/discarded-lock-outlives-queuing.md)
- [A discarded temporary table blocked DROP TYPE](bugs/discarded-table-blocks-drop-type.md)
- [A disk that hung in a spilled commit stopped writes for a second for each 2 MB](bugs/disk-hang-in-spilled-commit-stops-writes.md)
- [`VARIADIC` was accepted after `DISTINCT` or `ALL`](bugs/distinct-variadic-accepted.md)
- [A `DO` block ignored the `lock_timeout` that it set](bugs/do-block-ignores-own-lock-timeout.md)
- [A serializable DO block read a new index without most of its entries](bugs/do-block-reads-incomplete-index.md)
- [A `DO` handler caught a failover's lock timeout](bugs/do-handler-catches-interrupt.md)
- [A domain's new constraint skipped other sessions' temporary tables](bugs/domain-validation-misses-temporary-table.md)
- [DROP OWNED dropped pg_catalog](bugs/drop-owned-drops-pg-catalog.md)
- [`DROP OWNED` freed the claims of temporary tables in other databases](bugs/drop-owned-frees-claims-of-other-databases.md)
- [DROP OWNED left privileges on the system schemas](bugs/drop-owned-restores-system-schema-grant.md)
- [Dropping an enum that a view named by its array type made the database unreadable](bugs/dropped-enum-makes-catalog-unreadable.md)
- [Dropping an enum removed all temporary tables of another session](bugs/dropped-enum-removes-temporary-tables.md)
- [DROP ATTRIBUTE made two partition bounds equal](bugs/dropped-field-hides-partition.md)
- [A dropped function made another session's temporary table unreadable](bugs/dropped-function-breaks-temporary-table.md)
- [A restarted node kept the dropped schema public](bugs/dropped-public-schema-survives-on-follower.md)
- [`DROP ROLE` ignored the temporary tables of other sessions](bugs/dropped-role-owns-temporary-table.md)
- [A dropped superuser still administered the cluster in its open transaction](bugs/dropped-superuser-administers-cluster.md)
- [A restore changed the operand types of an altered routine](bugs/dump-changes-operand-types-of-altered-routine.md)
- [A dump did not restore a body that uses another role's view](bugs/dump-fails-on-body-over-owned-view.md)
- [A dump had no schema for a cast in function syntax](bugs/dump-leaves-function-style-cast-unqualified.md)
- [`pg_depend` lacked the keys that a body needs](bugs/dump-omits-body-dependency-on-key.md)
- [A restored routine loses the rules of version 4](bugs/dump-omits-rules-mark.md)
- [A dump had a domain before the range type that its default constructs](bugs/dump-orders-domain-before-range.md)
- [A dump replaced a user's `uuid_generate_v4`](bugs/dump-replaces-user-uuid-function.md)
- [PostgreSQL's dump of a view with a whole row did not restore](bugs/dumped-whole-row-cast.md)
- [Two equal foreign keys cascaded an update twice](bugs/duplicate-foreign-key-cascades-twice.md)
- [A parameter of `EXECUTE ... USING` lost its domain](bugs/dynamic-parameter-loses-domain.md)
- [A query that started at Bind used the settings of its Bind](bugs/early-start-uses-settings-of-bind.md)
- [An emptied node joined the old cluster after a disaster recovery](bugs/emptied-node-joins-old-cluster.md)
- [An archive that was interrupted before its first event began again later](bugs/empty-archive-forgets-its-start.md)
- [An empty node did not name the former members that it awaited](bugs/empty-disk-hides-awaited-members.md)
- [IN with an empty subquery evaluated its volatile operand](bugs/empty-subquery-evaluates-operand.md)
- [An index on a cast from text to an enum was accepted, and went stale when a label was renamed](bugs/enum-cast-index-stale-after-rename.md)
- [The enum keys of a resolved autocommit write could not be read](bugs/enum-keys-unreadable-after-resolved-commit.md)
- [A statement got XX000 for an enum label that was added while it waited](bugs/enum-label-internal-error.md)
- [`EXECUTE` accepted `true` for an integer](bugs/execute-casts-arguments-explicitly.md)
- [An Execute message for a declared cursor returned wrong rows](bugs/execute-of-cursor-returns-wrong-rows.md)
- [`EXECUTE` passed an argument of a user-defined type as text](bugs/execute-passes-user-type-as-text.md)
- [EXISTS over a locking LIMIT wrote the whole table](bugs/exists-reruns-locking-limit.md)
- [EXISTS with LIMIT 1 kept a changed row after a lock wait](bugs/exists-with-limit-keeps-changed-row.md)
- [A batch that got 40001 stayed queued, and committed twice](bugs/failed-batch-runs-twice.md)
- [One session's failed `COMMIT` made a failover abort the transactions of others](bugs/failed-commit-refuses-unrelated-replay.md)
- [A row on which CREATE INDEX CONCURRENTLY had failed could not be corrected or deleted](bugs/failed-concurrent-index-blocks-row.md)
- [The rows of failed bulk loads accumulated on disk](bugs/failed-loads-accumulate-on-disk.md)
- [A wrong `--reverse` wrote the cluster's password to the source's log](bugs/failed-reverse-logs-cluster-password.md)
- [A driver reported a commit of a transaction that was lost at SAVEPOINT](bugs/failed-savepoint-commit-reports-success.md)
- [Django's atomic() returned normally after a transaction was lost at ROLLBACK TO SAVEPOINT](bugs/failed-savepoint-rollback-is-silent-in-django.md)
- [A driver reported a commit of a transaction that was lost at ROLLBACK TO SAVEPOINT](bugs/failed-savepoint-rollback-loses-commit.md)
- [An error in the raise of the cluster version would halt each coordinator in turn](bugs/failed-version-raise-halts-coordinators.md)
- [A write in a failover's backlog waited over 3 s for a row lock](bugs/failover-backlog-holds-row-waiters.md)
- [A failover's replay keeps sequence values that followed an inserted key or a locking view](bugs/failover-breaks-sequence-lock-order.md)
- [A commit that succeeded through a failover lost what its deferred triggers did to the session](bugs/failover-in-commit-loses-trigger-state.md)
- [A failover in a procedure lost its committed settings and temporary tables](bugs/failover-in-procedure-empties-temporary-table.md)
- [After a failover, a cursor that read through a function continued on a later snapshot](bugs/failover-moves-cursor-snapshot.md)
- [After a failover, a statement that had consumed a slot ran again](bugs/failover-retry-loses-slot-changes.md)
- [The wrapper exceeded failoverTimeout](bugs/failover-timeout-is-exceeded.md)
- [A partly read `FETCH` portal ignored a later `SET TimeZone`](bugs/fetch-portal-keeps-output-settings.md)
- [A change of fields ignored the defaults of parameters](bugs/field-change-ignores-parameter-default.md)
- [A change of fields ignored trigger conditions](bugs/field-change-ignores-trigger-condition.md)
- [Dropping the enum of a column indexed as (table).column made the database unreadable](bugs/field-index-makes-catalog-unreadable.md)
- [Clients within the documented limits used up a node's file descriptors](bugs/file-limit-halts-node.md)
- [A stream sent no keep-alive while it decoded rejected rows](bugs/filtered-transaction-stalls-subscriber.md)
- [A query with many subqueries over wide rows was refused on an idle node](bugs/finished-subqueries-keep-wide-rows.md)
- [A Flyway migration was applied twice after DDL on another object with the same name](bugs/flyway-migration-conflicts-with-same-name.md)
- [A Flyway migration with `GRANT` or `ANALYZE` committed at every retry](bugs/flyway-migration-with-grant-commits-repeatedly.md)
- [Recursion inside FOREACH exhausted the heap](bugs/foreach-arrays-exhaust-heap.md)
- [A foreign key action ran the child's expressions with the caller's privileges](bugs/foreign-key-action-runs-as-caller.md)
- [Foreign key actions ran out of row order](bugs/foreign-key-actions-out-of-row-order.md)
- [A child was accepted although its own statement then removed the parent](bugs/foreign-key-check-precedes-removal.md)
- [A foreign key's error showed an unreadable key of the parent](bugs/foreign-key-error-shows-parent-key.md)
- [A parent was deleted while a child with a new primary key referenced it](bugs/foreign-key-misses-moved-child.md)
- [Foreign keys ignored a partition that the statement's trigger had added](bugs/foreign-key-misses-partition-added-by-trigger.md)
- [A foreign key to a narrower, comparable type got 42804](bugs/foreign-key-to-a-narrower-type.md)
- [Parallel scans rebuilt a transaction's index of writes at the same time](bugs/forks-rebuild-write-index-together.md)
- [A function beside `txid_current()` read at a new snapshot](bugs/forwarded-query-leaves-snapshot.md)
- [A reader got an internal error when its node's disk filled](bugs/full-disk-gives-internal-error.md)
- [A node with a full disk halted at a large commit](bugs/full-disk-large-commit-halts.md)
- [Followers with full disks counted as having space](bugs/full-followers-count-as-healthy.md)
- [An UPDATE from a FULL JOIN skipped a row that had changed](bugs/full-join-update-lost.md)
- [Each function call of a migration read the whole catalog](bugs/function-call-rereads-catalog-log.md)
- [A function's parameter ignored the collation of its argument](bugs/function-ignores-argument-collation.md)
- [A long scan of an index on a user's function got 53200](bugs/function-index-scan-exhausts-budget.md)
- [A function could not lock a table in a READ ONLY or stale transaction](bugs/function-of-reader-cannot-lock-table.md)
- [The domain of a generated column was checked in UTC](bugs/generated-column-checks-domain-in-utc.md)
- [A follower computed a generated column with its own time zone rules](bugs/generated-column-uses-follower-time-zone.md)
- [A getter between transactions got 40001, and failed the next transaction](bugs/getter-between-transactions-gets-40001.md)
- [A getter threw 40001 after a resolved commit](bugs/getter-reports-commit-as-rolled-back.md)
- [The entries of large GIN values exhausted the heap](bugs/gin-entries-exhaust-heap.md)
- [Go's lib/pq lost its connection in a `COPY FROM STDIN` that took over 250 ms](bugs/go-copy-in-breaks-on-keep-alive.md)
- [A client that half-closes after an invalid startup packet gets no error](bugs/half-closed-client-gets-no-error.md)
- [A handler caught an error that came from a placeholder of nextval](bugs/handler-catches-placeholder-overflow.md)
- [A function with a handler did not find a cursor of the coordinator](bugs/handler-hides-coordinator-cursor.md)
- [An exception handler hid a write that a stale snapshot refused](bugs/handler-hides-refused-write.md)
- [A handler missed the error of LOCK TABLE NOWAIT](bugs/handler-misses-lock-table-nowait.md)
- [A handler missed a lock timeout that its own block had set](bugs/handler-misses-lock-timeout.md)
- [A voter that could not stand did not name the nodes that it awaited](bugs/health-omits-awaited-former-members.md)
- [A held cursor printed a row's timestamps in the time zone of its commit](bugs/held-cursor-row-has-earlier-time-zone.md)
- [DECLARE WITH HOLD sent its command tag before its error](bugs/held-cursor-tag-precedes-error.md)
- [Concurrent queries that each held a wide row exhausted the heap](bugs/held-rows-exhaust-heap.md)
- [A statement beyond the history limit missed a moved row whose key was reused](bugs/history-limit-misses-moved-row.md)
- [`/status` showed the duplicate keys of an index without a login](bugs/http-status-shows-duplicate-keys.md)
- [One follower with a hung applier slowed all large transactions](bugs/hung-follower-slows-batches.md)
- [An idempotency key's status preceded its rows](bugs/idempotency-status-precedes-rows.md)
- [Idle connections to the HTTP port failed health checks](bugs/idle-connections-fail-health-checks.md)
- [Hours without a write did not count toward the expiry of idempotency keys](bugs/idle-hours-delay-key-expiry.md)
- [With pgjdbc's autosave, an ignored error of setSavepoint undid earlier rows](bugs/ignored-savepoint-error-undoes-rows.md)
- [A simulation demanded a commit from a cluster without a quorum](bugs/implicit-block-simulation-needs-quorum.md)
- [NULLIF, CASE, VARIADIC and interval input resolved types differently](bugs/implicit-cast-differences.md)
- [An imported snapshot gave its first statement revoked privileges](bugs/imported-snapshot-restores-privileges.md)
- [CREATE INDEX IF NOT EXISTS skipped the privilege check of the schema](bugs/index-if-not-exists-skips-privilege.md)
- [An index rebuild ran the table owner's function under another role's search path](bugs/index-rebuild-uses-callers-search-path.md)
- [An index's enum type was resolved with the reader's search path](bugs/index-uses-readers-search-path.md)
- [A build in a routine, with a volatile function or of a published table never committed beside writers](bugs/indirect-build-fails-beside-writers.md)
- [A parameter that was cast to a domain was truncated](bugs/inferred-domain-parameter-changes-value.md)
- [An infinite RANGE offset gave wrong frames](bugs/infinite-range-offset.md)
- [INSERT ... SELECT stored the wrong lastval() or currval()](bugs/insert-select-lastval.md)
- [An insertion of a duplicate never ended after the rollback of a spilled update](bugs/insert-waits-for-own-undone-write.md)
- [An interrupted cutover left the way back disabled](bugs/interrupted-cutover-leaves-reverse-disabled.md)
- [A dump changed the default of an interval column with fields](bugs/interval-default-dumped-without-fields.md)
- [The JDBC wrapper reported a raw 08006 from a reconnection](bugs/jdbc-reconnection-reports-raw-error.md)
- [A JDK update overwrote generated values that call a user's function](bugs/jdk-update-overwrites-generated-values.md)
- [`quorate verify` missed rows outside the bounds of their partition](bugs/jdk-update-strands-rows-in-partition.md)
- [A high-water mark that was restored with its disk proved an old state current](bugs/ka2-restored-high-water-mark.md)
- [After 08007 a session continued without its temporary tables](bugs/ka5-unknown-outcome-drops-temporary-tables.md)
- [Sequence values ignored the order of the lock of an inserted key](bugs/kb1-sequence-order-behind-inserted-key.md)
- [JDKs with different time zone data disagree on an index](bugs/kb11-time-zone-data-differs.md)
- [A prepared statement never read its literals again](bugs/kb12-prepared-literals.md)
- [READ COMMITTED reran a statement where PostgreSQL rechecks one row](bugs/kb4-read-committed-reruns.md)
- [A portal took its snapshot at its first Execute](bugs/kb6-portal-snapshot-at-execute.md)
- [Definitions and rows of 0.1.0 can keep a wrong value after an upgrade](bugs/kb8-upgraded-definitions.md)
- [Concurrent reads of wide rows took the process past its memory limit](bugs/kc1-wide-rows-exceed-memory.md)
- [No batch committed in an overload](bugs/kc11-batches-starve-in-overload.md)
- [Forwarded requests were not in the coordinator's budget](bugs/kc2-forwarded-requests.md)
- [An idle coordinator whose disk hung was never replaced](bugs/kc3-idle-coordinator-disk-hang.md)
- [A hung row store caused no failover, even while other sessions committed](bugs/kc4-busy-coordinator-row-store-hang.md)
- [An overloaded node's queue timed out many times too late](bugs/kc5-failover-in-overload.md)
- [ROLLBACK TO SAVEPOINT undid any number of writes on an event loop](bugs/kc6-savepoint-rollback-on-event-loop.md)
- [An event loop waited for the disk](bugs/kc7-event-loop-reads-disk.md)
- [A rebuild never ended if the rows changed faster than the snapshot rate](bugs/kc9-rebuild-never-converges.md)
- [A batch waited over three seconds when two coordinators' disks hung in a row](bugs/ke1-two-hung-disks.md)
- [An autocommit UPDATE or DELETE of a whole table never succeeded beside inserts](bugs/ke11-whole-table-write-beside-inserts.md)
- [A node that was behind reported ready, and a removed node was not told](bugs/ke12-ready-while-behind.md)
- [Pages of the manual contradicted one another](bugs/ke15-documents-disagree.md)
- [Writers of contended rows wait over 3 s on a busy host](bugs/ke5-contended-writers-on-busy-host.md)
- [The timeouts of the queues added up to 3.4 s](bugs/ke6-queue-timeouts-add-up.md)
- [On slow disks, a healthy successor resigned before its first commit](bugs/ke8-successor-resigns-on-slow-disks.md)
- [A load that filled the heap caused false elections](bugs/ke9-heavy-load-causes-election.md)
- [FOR KEY SHARE NOWAIT could fail on the lock of a committed transaction](bugs/key-share-refused-after-commit.md)
- [`FOR KEY SHARE SKIP LOCKED` returns a row that was released while it waited](bugs/key-share-skip-locked-returns-released-row.md)
- [A deferred upsert on a table without a primary key got a needless 40001](bugs/keyless-upsert-race-gets-40001.md)
- [One SIGKILL of the coordinator lost acknowledged rows of a table without a key](bugs/kill-loses-acknowledged-row.md)
- [The first node of a grown cluster could create a second cluster](bugs/kl1-second-bootstrap.md)
- [A redraw had no durability barrier, and setval ran twice if its reply was lost](bugs/kl10-undurable-redraw-and-repeated-setval.md)
- [Under a row limit, volatile functions also ran for later rows](bugs/kl11-row-limit-runs-later-rows.md)
- [A cancel had no effect on FETCH from a WITH HOLD cursor](bugs/kl13-held-cursor-ignores-cancel.md)
- [Planning and some functions ran on past statement_timeout](bugs/kl13-planning-and-functions.md)
- [A call with an argument of type anyarray gave an internal error](bugs/kl16-polymorphic-argument.md)
- [pg_terminate_backend during COPY sent no 57P01](bugs/kl16-termination-during-copy.md)
- [Three loops handled a failure for too long, or not long enough](bugs/kl17-archiver-dns-and-trimmer.md)
- [Two kinds of definition broke a dump](bugs/kl18-definitions-break-dumps.md)
- [`json IS DISTINCT FROM NULL` was refused](bugs/kl19-distinct-from-null.md)
- [`ON DELETE SET NULL (column)` was refused](bugs/kl19-on-delete-column-list.md)
- [A READ ONLY transaction could take no ID or advisory lock after a query](bugs/kl19-read-only-locks.md)
- [An old disk from the period with one voter elected itself](bugs/kl2-old-disk-of-only-voter.md)
- [The daily comparison and backups kept obsolete files without limit](bugs/kl4-long-reads-keep-obsolete-files.md)
- [Sequences and log segments were leaked](bugs/kl6-leaks.md)
- [The log could take the space that a full disk needed to recover](bugs/kl7-full-disk-accounting.md)
- [An extended-protocol COPY committed at CopyDone](bugs/kl8-copy-commits-at-copy-done.md)
- [A prefetched reply changed the session's settings before its turn](bugs/kl9-prefetched-settings-applied-early.md)
- [Scattered seconds have a write p99 of 50 to 270 ms](bugs/kx15-scattered-slow-seconds.md)
- [A shorter timeout and its test were removed on an estimate](bugs/kx2-timeout-removed-on-an-estimate.md)
- [RENAME VALUE ignored trigger conditions and bodies](bugs/label-rename-breaks-trigger-condition.md)
- [RENAME VALUE ignored the defaults of parameters](bugs/label-rename-ignores-parameter-default.md)
- [An index on a user's function yielded deleted and non-matching rows](bugs/label-rename-leaves-index-entries.md)
- [Renaming a label also changed equal text in a default](bugs/label-rename-rewrites-text.md)
- [An old and an empty disk elected an intact laggard of their three-voter period](bugs/laggard-elected-in-obsolete-configuration.md)
- [An old disk judged a candidate by its own configuration](bugs/laggard-of-a-later-configuration-elected.md)
- [A node could not restart once the catalog was over half of its heap](bugs/large-catalog-prevents-restart.md)
- [A large commit delayed the detection of a hung disk](bugs/large-commit-hides-hung-disk.md)
- [One large published value ended each coordinator](bugs/large-published-value-stops-every-coordinator.md)
- [A statement of over 128 KB hung behind a deferred lock wait](bugs/large-statement-hangs-session.md)
- [A large write waited without end for the coordinator's hung row disk](bugs/large-write-waits-for-hung-row-disk.md)
- [lastval returned another sequence's value after a repeated draw](bugs/lastval-stale-after-sequence-reset.md)
- [A busy loop sent keep-alives late](bugs/late-keep-alives.md)
- [A `COPY` that became a bulk load ran index functions on other rows as its own role](bugs/late-load-indexes-as-copying-role.md)
- [A statement that met the end of a 2 s stall deposed the coordinator at once](bugs/late-waiter-deposes-coordinator.md)
- [A recheck took a lateral row for absent if no column of its source was read](bugs/lateral-recheck-gives-nulls.md)
- [Learners could outvote the voters in a verification](bugs/learners-outvote-voters-in-verification.md)
- [LIKE gave the wrong error for a check or index with a whole-row reference](bugs/like-copies-whole-row-reference.md)
- [LISTEN in a routine missed notifications](bugs/listen-in-routine-misses-notification.md)
- [The channels of each savepoint exhausted the heap](bugs/listened-channels-exhaust-heap.md)
- [A locale with its own digits corrupted password verifiers](bugs/locale-digits-corrupt-password-verifier.md)
- [A session with an advisory lock got the coordinator's quorate_status()](bugs/lock-holder-gets-coordinator-status.md)
- [`LOCK` also keeps the lock of a table that was renamed while it waited](bugs/lock-keeps-renamed-table.md)
- [`LOCK` of a view got 42809](bugs/lock-of-a-view.md)
- [A lock timeout within a savepoint aborted the whole transaction](bugs/lock-timeout-in-savepoint-aborts-transaction.md)
- [A row lock ignores a `lock_timeout` from its statement's SET list or subquery](bugs/lock-timeout-in-set-ignored.md)
- [Queries of quorate_locks beside a transaction with wide keys ended the coordinator](bugs/lock-view-exhausts-heap.md)
- [A contended READ COMMITTED update was planned again at each lock wait](bugs/lock-wait-plans-statement-again.md)
- [A READ COMMITTED statement's result depended on whether it waited on an event loop](bugs/lock-wait-undoes-statement.md)
- [A locked join with ORDER BY and LIMIT returned wrong rows](bugs/locked-join-wrong-rows.md)
- [`FOR UPDATE` by key did not lock its partition in a custom plan](bugs/locked-partition-row-is-truncated.md)
- [A READ COMMITTED cursor got 40001 for DDL on a later partition](bugs/locking-cursor-fails-for-partition-default.md)
- [A view with FOR KEY SHARE took no lock](bugs/locking-view-takes-no-lock.md)
- [DDL without the schema lock did not validate the names and views that it read](bugs/lockless-ddl-reads-not-validated.md)
- [log_statement was accepted, and logged nothing](bugs/log-statement-logs-nothing.md)
- [Most logins with a default role never completed](bugs/login-with-default-role-hangs.md)
- [A definition with a string of over 20,000,000 characters stopped the cluster](bugs/long-catalog-string-stops-cluster.md)
- [A long writer got 40001 after writes to unrelated key ranges](bugs/long-writer-fails-on-unrelated-ddl.md)
- [A rebooted node with a damaged or quarantined log ignored the newer voters](bugs/loss-in-metadata-is-ignored.md)
- [An empty disk ignored a mark that named one newer voter](bugs/mark-with-one-newer-voter-is-ignored.md)
- [A materialized view pruned partitions in UTC](bugs/materialized-view-prunes-in-utc.md)
- [Replacing every member in turn lost a replication slot](bugs/member-replace-loses-slot.md)
- [A SIGSEGV to the memory holder hung its node](bugs/memory-holder-signal-hangs-node.md)
- [A MERGE deleted the children of a surviving parent](bugs/merge-cascade-deletes-moved-children.md)
- [MERGE got 21000 for a deleted row whose key another target had taken](bugs/merge-reused-key-gets-21000.md)
- [MERGE did not recheck the second match of a changed row](bugs/merge-skips-recheck-on-second-match.md)
- [A MERGE applied a source row to the target of another](bugs/merge-union-updates-other-key.md)
- [The status metrics vanished after a node rebuilt its rows](bugs/metrics-vanish-after-rebuild.md)
- [migrate --check accepted databases that did not migrate](bugs/migrate-check-accepts-unmigratable-database.md)
- [migrate --check accepted a check that old rows fail](bugs/migrate-check-ignores-old-rows.md)
- [An `ENABLE ALWAYS` trigger fired again during a migration](bugs/migrate-duplicates-rows-of-always-trigger.md)
- [`quorate migrate` gave the source's roles the privileges of the cluster's](bugs/migrate-grants-existing-roles.md)
- [`quorate migrate` hung on a silent node](bugs/migrate-hangs-on-silent-node.md)
- [A `NOT VALID` check kept a migration from ever ending](bugs/migrate-never-copies-rows-of-not-valid-check.md)
- [migrate neither copied nor reported locale and custom settings](bugs/migrate-omits-locale-settings.md)
- [migrate omitted the settings of postgresql.conf](bugs/migrate-omits-server-settings.md)
- [`quorate migrate` printed the password of a user mapping](bugs/migrate-prints-user-mapping-password.md)
- [`quorate migrate` refused a generated column over `COLLATE "C"` text](bugs/migrate-refuses-generated-column-with-collation.md)
- [`quorate migrate` reported that it followed another source](bugs/migrate-reports-other-source-as-followed.md)
- [migrate ran a function of any role of the source as the superuser](bugs/migrate-runs-source-function-as-superuser.md)
- [migrate stored the operator's PGOPTIONS as the database's defaults](bugs/migrate-stores-operator-options.md)
- [A migration lost the field order of the source's DateStyle](bugs/migrate-swaps-day-and-month.md)
- [migrate took the database's date order for the server's](bugs/migrate-takes-database-date-order-for-servers.md)
- [A migration that an earlier release began with `--skip-refused` could not finish](bugs/migration-of-previous-release-cannot-finish.md)
- [During an upgrade, a dump includes an index whose build had failed](bugs/mixed-dump-has-failed-index.md)
- [In a rolling upgrade, pg_dump through a 0.1.0 node omits some indexes](bugs/mixed-dump-omits-indexes.md)
- [Under ZGC, the largest transaction of narrow rows can get 53200](bugs/narrow-transaction-fills-zgc-heap.md)
- [`ANALYZE` in a function freed the table that its caller was loading](bugs/nested-analyze-frees-loading-temporary-table.md)
- [A function attached the parent of the partition that its caller wrote](bugs/nested-attach-of-ancestor-hides-row.md)
- [A deferrable exclusion constraint admitted overlapping rows](bugs/nested-insert-passes-exclusion-constraint.md)
- [A load in a function could be invisible to the rest of its READ COMMITTED transaction](bugs/nested-load-leaves-older-view.md)
- [Nested and correlated subqueries were rechecked differently from PostgreSQL](bugs/nested-subquery-rechecked-after-lock-wait.md)
- [A function's `ALTER TYPE` lost the row of its calling statement](bugs/nested-type-change-loses-rows.md)
- [A trigger's lock hid a schema change from its statement](bugs/nested-write-hides-schema-change.md)
- [Expressions within the nesting limit overflowed the stack](bugs/nesting-limit-overflows-stack.md)
- [A new archive did not continue a backup that started with it](bugs/new-archive-misses-running-backup.md)
- [A new enum label gave a READ COMMITTED statement a new snapshot](bugs/new-label-rerun-changes-snapshot.md)
- [Five kinds of transaction got 40001 in a failover instead of a replay](bugs/no-replay-after-unlisted-statement.md)
- [A cluster that kept replacing nodes would outgrow its metadata](bugs/node-ids-outgrow-metadata.md)
- [Without a UTF-8 locale, a secret lost its non-ASCII characters](bugs/non-ascii-secret-loses-characters.md)
- [`NOT EXISTS` was tested again after a lock wait](bugs/not-exists-rechecked-after-lock-wait.md)
- [The notices of a statement were buffered without a limit](bugs/notices-are-unbounded.md)
- [Many notifications for many listeners stopped apply](bugs/notification-fan-out-stalls-apply.md)
- [`NULLIF` stored a null in a `NOT NULL` domain](bugs/nullif-stores-null-in-domain.md)
- [After a cancel, every prepared statement of psqlODBC got 42P05](bugs/odbc-cancel-of-deallocate.md)
- [psqlODBC continues in a new transaction after its own statement fails](bugs/odbc-continues-in-new-transaction.md)
- [psqlODBC reported a commit of a transaction that was lost in SQLDescribeCol](bugs/odbc-describe-hides-lost-transaction.md)
- [psqlODBC reports a commit of a transaction that timed out in SQLDescribeCol](bugs/odbc-describe-hides-timeout.md)
- [An older backup command labeled a newer cluster's rows as its own](bugs/old-backup-command-hides-version.md)
- [A definition from an earlier release blocked unrelated DDL](bugs/old-definition-blocks-unrelated-ddl.md)
- [An old disk at another path discarded its high-water mark](bugs/old-disk-at-other-path-ignores-mark.md)
- [An empty disk ignored its high-water mark in an election](bugs/old-disk-beside-empty-disk-with-mark.md)
- [A start erased the high-water mark before the disk was proven](bugs/old-disk-erases-high-water-mark.md)
- [Old disks ignored new voters that reused the IDs of removed nodes](bugs/old-disk-ignores-reused-node-id.md)
- [Old disks ignored new voters whose incarnations they already had](bugs/old-disk-knows-new-voter-incarnation.md)
- [Old disks with no sign of the cluster's growth could elect a coordinator](bugs/old-disks-without-evidence.md)
- [A session on a node of 0.1.0 got a temporary table that its node ignored](bugs/old-node-gets-temporary-table.md)
- [`ON COMMIT DROP` also dropped a temporary table that used the row type](bugs/on-commit-drop-removes-other-table.md)
- [A changed policy did not apply to an open snapshot](bugs/open-snapshot-keeps-policy.md)
- [One open transaction made the log fill every disk](bugs/open-transaction-fills-every-disk.md)
- [An open transaction kept revoked privileges without bound](bugs/open-transaction-keeps-revoked-privileges.md)
- [Operator commands called a user's overload as the superuser](bugs/operator-command-runs-user-function.md)
- [A recheck took a subquery under OR or NOT for a semijoin](bugs/optional-filter-recheck-skips-row.md)
- [A recheck took a subquery in an outer join's ON for a semijoin](bugs/outer-join-recheck-drops-match.md)
- [A `regproc` constant prevented overloads of its function](bugs/overload-refused-under-regproc-constant.md)
- [Early refusals kept an idle cluster overloaded](bugs/overload-state-sustains-itself.md)
- [A valid P-521 certificate was refused](bugs/p521-certificate-refused.md)
- [Three large COPYs into empty tables at once got 53200](bugs/parallel-copy-limited-by-memory.md)
- [A parameter kept the collation of its first use](bugs/parameter-keeps-collation.md)
- [A parent's `SET NOT NULL` raced with a partition's `DROP NOT NULL`](bugs/parent-not-null-races-with-partition.md)
- [The parser accepted three forms that PostgreSQL's grammar refuses](bugs/parser-accepts-three-invalid-forms.md)
- [A trigger's new partition hid its statement's row](bugs/partition-added-during-write-hides-row.md)
- [A node with other time zone rules routed rows](bugs/partition-key-ignores-time-zone-data.md)
- [A change of a function ran another role's partition key as the superuser](bugs/partition-recheck-runs-key-as-superuser.md)
- [A partition was removed under a new foreign key](bugs/partition-removed-under-new-foreign-key.md)
- [The replica identity of a partitioned table did not restore](bugs/partitioned-replica-identity-does-not-restore.md)
- [A long password held the schema lock and could not be canceled](bugs/password-normalization-blocks-all-ddl.md)
- [Constants were shown if the word "password" came after the 1,024th character](bugs/password-redaction-after-truncation.md)
- [A paused coordinator's stream held the publisher's slot](bugs/paused-coordinator-holds-publishers-slot.md)
- [A node that a test had paused still answered a request](bugs/paused-node-answers-a-request.md)
- [`pg_cancel_backend` gave XX000 on a node that was paused](bugs/paused-node-cancel-gives-internal-error.md)
- [A session lost the advisory lock of an open portal with no 57P01](bugs/paused-portal-hides-advisory-lock-loss.md)
- [After a paused portal, a driver reported a commit of a lost transaction](bugs/paused-portal-hides-lost-transaction.md)
- [A paused portal locked one row more than it returned](bugs/paused-portal-locks-extra-row.md)
- [A one-row query of nextval with a row limit prevented a replay](bugs/paused-portal-prevents-replay.md)
- [Idle paused portals took all of the coordinator's workers](bugs/paused-portals-exhaust-workers.md)
- [An upgrade after a crash ignored an ingestion's pending range deletions](bugs/pending-deletions-key-changed.md)
- [A deferred trigger event outlived changes of its types and its trigger](bugs/pending-event-outlives-its-types.md)
- [A pending login ignored NOLOGIN and REVOKE CONNECT](bugs/pending-login-ignores-nologin.md)
- [A permanent definition could name a temporary relation](bugs/permanent-default-names-temporary-sequence.md)
- [One large bytea value made pg_dump fail](bugs/pg-dump-fails-on-large-bytea.md)
- [A pipeline's first statement checked deferred constraints at once](bugs/pipeline-checks-deferred-constraint-early.md)
- [Prefetched statements shared one statement_timestamp()](bugs/pipeline-reuses-statement-timestamp.md)
- [A pipelined COMMIT did not compute its `WITH HOLD` cursor](bugs/pipelined-commit-skips-held-cursor.md)
- [A polymorphic routine kept the collation of its first call](bugs/polymorphic-routine-keeps-first-collation.md)
- [A pool without autocommit lent the previous borrower's schema](bugs/pool-leaks-schema.md)
- [A pool's close threw an error of class 08 just after a commit](bugs/pool-reset-fails-after-commit.md)
- [A pool's reset of a schema that was never committed threw 08001 after a commit](bugs/pool-schema-reset-fails-after-commit.md)
- [A pool's close threw 08003 after a successful commit](bugs/pooled-close-fails-after-commit.md)
- [A portal read its time values in the time zone of its Execute](bugs/portal-reads-values-in-later-time-zone.md)
- [After a power loss, four voters waited for a member that had rebooted before its removal](bugs/power-loss-waits-for-rebooted-former-member.md)
- [A cancel of a forwarded pipeline was discarded](bugs/prefetched-pipeline-loses-cancel.md)
- [A prefix cache entry had the key of a row width](bugs/prefix-cache-key-collides-with-row-width.md)
- [`PREPARE` dropped the domain of a parameter](bugs/prepare-drops-parameter-domain.md)
- [A prepared statement's enum literal followed the label's name](bugs/prepared-enum-literal-follows-name.md)
- [A prepared statement kept an enum label after an acknowledged migration](bugs/prepared-enum-literal-misses-acknowledged-ddl.md)
- [A statement prepared beside unrelated DDL read its time literal in a later time zone](bugs/prepared-literal-uses-later-time-zone.md)
- [After ADD COLUMN, postgres.js got 0A000 from every run of a prepared query](bugs/prepared-result-change-follows-bind.md)
- [A prepared SELECT * returned values under each other's names](bugs/prepared-statement-swaps-columns.md)
- [A prepared statement's time literal kept its value just after an acknowledged migration](bugs/prepared-time-literal-misses-acknowledged-ddl.md)
- [Printing a body ran its owner's function as the reader](bugs/printed-body-runs-domain-as-reader.md)
- [A dump truncated the default of a `bit` parameter](bugs/printed-default-truncates-bit-string.md)
- [A printed `IN` list or `BETWEEN` could reload with another meaning, or not at all](bugs/printed-in-list-changes-meaning.md)
- [A dump changed the type of `NULLIF` over dates](bugs/printed-nullif-changes-date-type.md)
- [A printed `NULLIF` of a domain selected another overload](bugs/printed-nullif-selects-base-overload.md)
- [A long privilege list ended the node](bugs/privilege-list-ends-node.md)
- [Seven privilege rules differed from PostgreSQL](bugs/privilege-rules-differ.md)
- [A procedure could not commit after it altered a temporary table](bugs/procedure-cannot-commit-temporary-alteration.md)
- [The manual promised less than before, in places that the known issues omitted](bugs/promises-narrowed-in-the-manual.md)
- [A promotion that a failover interrupted could leave no coordinator](bugs/promotion-interrupted-by-failover.md)
- [verify and prune accepted a backup of another history](bugs/prune-accepts-backup-of-other-history.md)
- [An UPDATE of the documented size got 53200 after a large commit of wide rows](bugs/pruned-commit-retains-wide-rows.md)
- [A rename of the schema `public` rebound stored definitions](bugs/public-schema-rename-rebinds-definitions.md)
- [A migration made PostgreSQL 18 refuse updates](bugs/publication-breaks-updates-on-postgres-18.md)
- [A subscription can take a change of its publication for a restore](bugs/publication-change-reads-as-restore.md)
- [A query succeeded in a session that had lost its advisory lock](bugs/query-succeeds-after-advisory-lock-loss.md)
- [A query timeout kept the wrapper on a paused node for 11 s](bugs/query-timeout-blocks-failover.md)
- [A DDL statement that only waited made a writer fail with 40P01](bugs/queued-ddl-causes-false-deadlock.md)
- [The raise to version 5 changed the results of partition keys](bugs/raise-changes-partition-key.md)
- [The raise to version 5 left a violated check valid](bugs/raise-keeps-violated-check-valid.md)
- [A unique index accepted the duplicate of a row that was uncommitted at the raise](bugs/raise-lets-unique-index-accept-duplicate.md)
- [A dumped procedure could not commit in PostgreSQL](bugs/raise-mark-prevents-commit.md)
- [PostgreSQL refused the dump of a marked routine](bugs/raise-mark-prevents-restore.md)
- [The raise to version 5 missed a collation within a function's body](bugs/raise-misses-collation-in-body.md)
- [The raise to version 5 overwrote a generated value that it does not change](bugs/raise-overwrites-generated-column.md)
- [A read after a lock wait missed the previous holder's commit](bugs/read-after-lock-wait-misses-commit.md)
- [A member of pg_read_all_data could advance every sequence](bugs/read-all-data-advances-sequences.md)
- [A DO block could take no advisory lock in a READ ONLY transaction](bugs/read-only-do-block-cannot-lock.md)
- [A READ ONLY function read its caller's snapshot at READ COMMITTED](bugs/read-only-function-keeps-snapshot.md)
- [A READ ONLY transaction missed the commit of its lock's previous holder](bugs/read-only-lock-misses-holder-commit.md)
- [LOCK TABLE got 25006 after a query in a READ ONLY transaction](bugs/read-only-lock-table-after-query.md)
- [The manual omitted a READ ONLY transaction's 40001 for a table lock](bugs/read-only-lock-table-fails-in-failover.md)
- [A READ ONLY transaction without a lock or an ID failed in a failover](bugs/read-only-sequence-reader-fails-in-failover.md)
- [A READ ONLY transaction with a table lock got 40001 in every failover](bugs/read-only-table-lock-fails-in-failover.md)
- [An unlock on a replica returned false and kept the lock](bugs/read-only-unlock-keeps-lock.md)
- [A laggard never reached a member that had moved while it was down](bugs/readded-member-unreachable-for-laggard.md)
- [A transaction on a node that was added again read its temporary table as empty](bugs/readded-node-reads-freed-temporary-table.md)
- [A table that left and returned during its copy kept the old copy](bugs/readded-table-keeps-outdated-copy.md)
- [A transaction that only read got 40001 in a failover after a long query](bugs/reader-fails-after-hand-over.md)
- [A transaction that only read got 40001 at COMMIT](bugs/reader-fails-at-lost-commit.md)
- [A reader got 40001 at its second advisory lock](bugs/reader-fails-at-second-advisory-lock.md)
- [A reader lost its routines' cursors when its node was deposed](bugs/reader-loses-cursor-when-its-node-is-deposed.md)
- [A transaction that only read got 40001 for a sequence's last_value](bugs/reader-of-sequence-fails-when-stale.md)
- [A reader got 40001 for calling a volatile function](bugs/reader-of-volatile-function-gets-40001.md)
- [`REASSIGN OWNED` gave the coordinator another catalog than the other nodes](bugs/reassign-owned-splits-catalog.md)
- [A slow rebuild discarded its files when its source restarted](bugs/rebuild-discards-files-after-source-restart.md)
- [A rebuild computed an index with another function than every session](bugs/rebuild-drops-schema-from-search-path.md)
- [The coordinator trimmed the log that a rebuilt node was about to read](bugs/rebuild-restarts-after-log-trim.md)
- [A node with a replaced disk elected itself in a configuration from the cluster's past](bugs/rebuilding-node-elects-itself.md)
- [A rebuilding node took over alone, and halted every intact node](bugs/rebuilding-node-halts-cluster.md)
- [Replacing every disk while the archiver was stopped ended the archive](bugs/rebuilds-end-the-archive.md)
- [A recheck tried all constants of a union with mixed types](bugs/recheck-of-a-union-with-mixed-types.md)
- [After a lock wait, a long READ COMMITTED statement did not test a volatile condition again](bugs/recheck-omits-volatile-condition.md)
- [A recheck called a derived table's volatile function again](bugs/recheck-repeats-derived-table-call.md)
- [The second match of a changed row was not rechecked](bugs/recheck-skipped-on-second-match.md)
- [A function's record skipped the checks of its domains](bugs/record-result-skips-domain-check.md)
- [recover, run by root, left a directory that the node could not open](bugs/recover-as-root-breaks-node.md)
- [recover said that nothing was changed after it cut a log](bugs/recover-claims-no-change.md)
- [A disk image with a trust mark became a second coordinator](bugs/recovered-disk-image-forms-second-cluster.md)
- [`recover --new-cluster` could recommend the survivor with fewer commits](bugs/recovery-ranks-survivor-by-short-log.md)
- [A stream skipped the changes between two publications of one name](bugs/recreated-publication-skips-changes.md)
- [Recursive queries did not follow PostgreSQL's rules for a self-reference](bugs/recursive-reference-rules.md)
- [A referenced partition could become UNLOGGED](bugs/referenced-partition-becomes-unlogged.md)
- [`REFRESH MATERIALIZED VIEW` and `CREATE TABLE AS` could commit a cycle](bugs/refresh-is-not-serializable.md)
- [A refused cutover left its values in the sequences](bugs/refused-cutover-sets-sequences.md)
- [A refused Parse or Bind of a savepoint command was not reported at COMMIT](bugs/refused-savepoint-preparation-is-silent.md)
- [A follower that returned from a partition locked rows for clients that had left](bugs/rejoined-node-locks-rows-for-departed-clients.md)
- [A subscription never copied a table that was reloaded in a loop](bugs/reloaded-table-is-never-copied.md)
- [A removed member's temporary tables were never freed](bugs/removed-member-keeps-temporary-tables.md)
- [Another session's rename changed the meaning of a temporary table's expression](bugs/rename-breaks-temporary-expressions.md)
- [A rename broke a table whose CHECK or index used its whole row](bugs/rename-breaks-whole-row-expression.md)
- [`RENAME COLUMN` got 55006 while the table had deferred trigger events](bugs/rename-column-refused-with-pending-events.md)
- [A routine could not be renamed once its body qualified a parameter](bugs/rename-refused-after-qualified-parameter.md)
- [ALTER TABLE ... RENAME TO took no table lock, so a rename-and-copy migration lost commits](bugs/rename-takes-no-table-lock.md)
- [A stream omitted all changes after its publication was renamed](bugs/renamed-publication-skips-changes.md)
- [A repeated cutover kept stale sequences, and sent a late write back](bugs/repeated-cutover-keeps-stale-sequences.md)
- [A third `DateStyle` value at startup discarded the first](bugs/repeated-date-style-option-is-ignored.md)
- [A repeated empty group captured NULL](bugs/repeated-empty-group.md)
- [A repeated `quorate migrate --skip-refused` copied old rows into live tables](bugs/repeated-migrate-copies-rows-again.md)
- [A repeated restore with one cluster ID reused transaction IDs](bugs/repeated-restore-reuses-transaction-ids.md)
- [The archiver joined the histories of two restores with one cluster ID](bugs/repeated-restore-splices-archive.md)
- [member replace failed when it was repeated after its end](bugs/replace-is-not-repeatable.md)
- [member replace promoted a node after a spare had replaced the old one](bugs/replace-promotes-beside-spare.md)
- [Replacing every disk in turn lost a replication slot](bugs/replaced-disks-lose-slot.md)
- [Replacing a field shifted the fields of stored literals](bugs/replaced-field-shifts-stored-literal.md)
- [Replacing a partition key's function left rows in the wrong partitions](bugs/replaced-function-misplaces-partition-rows.md)
- [Replacing a function left another session's temporary index stale](bugs/replaced-function-skips-temporary-index.md)
- [A replay could move a lock that its digest omitted](bugs/replay-digest-omits-locks.md)
- [A write after a failover waited for the replay of long statements](bugs/replay-exceeds-three-seconds.md)
- [In a failover, a waiter can get a lock before its holder's replay](bugs/replay-follows-later-lock-holder.md)
- [A replay that locked other rows ignored the new holder of its original lock](bugs/replay-ignores-holder-of-original-lock.md)
- [A replay stored a value that setval had rewound under a table lock](bugs/replay-keeps-value-after-setval.md)
- [A replay got 40001 although no one had held its locks](bugs/replay-refused-after-clock-jumps.md)
- [A replay used a row ID that no durable commit had reserved](bugs/replay-reuses-undurable-row-id.md)
- [The coordinator gave an update the sequence value that a local run drew for an insertion](bugs/replay-reuses-value-behind-row-lock.md)
- [A replay gave the second update of a row an older sequence value than the first](bugs/replay-reverses-trigger-values.md)
- [A subscription took an unchanged publisher for a restored one](bugs/replay-verifier-stops-after-added-table.md)
- [A READ ONLY transaction committed a row](bugs/replay-writes-in-read-only-transaction.md)
- [An administrative request waited 60 s for a replaced coordinator](bugs/request-waits-for-replaced-coordinator.md)
- [A query that had consumed a slot was started again on the coordinator](bugs/rerouted-query-loses-slot-changes.md)
- [A rerun gave a row a sequence value from before that row's last write](bugs/rerun-gives-row-an-older-sequence-value.md)
- [A statement that moved to a worker kept sequence values whose lock it had released](bugs/rerun-keeps-sequence-value-without-lock.md)
- [A function that ran again stored a sequence value from before its lock wait](bugs/rerun-reuses-value-behind-row-lock.md)
- [A restart of the coordinator discarded the daily comparison](bugs/restart-skips-daily-comparison.md)
- [A portal that ran again within a savepoint failed after ROLLBACK TO](bugs/restarted-portal-fails-after-rollback-to.md)
- [A bound query got 42501 after SET ROLE, and showed another search path](bugs/restarted-portal-role-and-search-path.md)
- [A subscription missed a restore to before a copy that left no marker](bugs/restore-before-unmarked-copy-is-missed.md)
- [A restore got 42501 from a domain's check](bugs/restore-denies-domain-check.md)
- [restore printed a stack trace on a full disk](bugs/restore-prints-stack-trace.md)
- [A restore marked the data of cluster version 3 as version 2](bugs/restore-understates-format-version.md)
- [The wrapper turned the maxResultBuffer error into 40001](bugs/result-buffer-error-is-retryable.md)
- [A follower that returned from a partition still locked rows for clients that had left](bugs/retransmission-backoff-hides-departed-client.md)
- [The documented retry loops gave up on 53000](bugs/retry-loops-fail-on-overload.md)
- [The documented retry loops gave up on a failover's refusal](bugs/retry-loops-give-up-in-failover.md)
- [A role without SELECT read a table through a whole-row reference](bugs/returning-whole-row-without-select.md)
- [The source could not apply the updates of the way back](bugs/reverse-subscription-cannot-apply-updates.md)
- [The way back lost the rows of a new partition](bugs/reverse-subscription-omits-new-partition.md)
- [A dropped role's open transaction could go on writing a table that it had written](bugs/revoked-role-keeps-writing.md)
- [A publisher's rewind during table copies was noticed only while its log was behind](bugs/rewind-during-table-copy-skips-changes.md)
- [A concurrent setval reversed a transaction's serial IDs](bugs/rewind-reverses-ids.md)
- [A publisher's restore was missed unless a new commit had another time](bugs/rewind-without-published-commit-is-missed.md)
- [A subscription skipped the commits of a publisher that had gone back](bugs/rewound-publisher-changes-are-skipped.md)
- [A rewrite that added a `serial` column got 40001 from unrelated DDL](bugs/rewrite-fails-for-unrelated-ddl.md)
- [A withdrawn membership gave an open transaction the wrong policies](bugs/role-move-drops-restrictive-policy.md)
- [ROLLBACK closed the cursor of a running FOR loop](bugs/rollback-closes-cursor-of-for-loop.md)
- [After a schema change during a lock wait, a read after ROLLBACK missed the holder's commit](bugs/rollback-misses-commit-after-schema-change.md)
- [ROLLBACK TO undid what routines had done before the savepoint](bugs/rollback-to-undoes-earlier-routine-state.md)
- [A rolled-back `ALTER SEQUENCE` moved the stored sequence](bugs/rolled-back-alter-sequence-moves-sequence.md)
- [A parameter that was a ROLLUP key became NULL in other outputs](bugs/rollup-nulls-parameter.md)
- [ROLLUP treated two names of one column as one key](bugs/rollup-of-aliased-columns.md)
- [A routine converted values with the catalog of its caller](bugs/routine-converts-with-old-catalog.md)
- [A routine's cursor lost its name, position and savepoint when the client read it](bugs/routine-cursor-is-not-a-portal.md)
- [FETCH from a routine's cursor needed USAGE on the schemas of its types](bugs/routine-cursor-needs-type-schema.md)
- [An expression of a routine missed a table that was committed during its wait](bugs/routine-expression-misses-new-table.md)
- [A routine's loop became slow after another session's schema change](bugs/routine-loop-slows-after-unrelated-ddl.md)
- [Routines were refused for garbage and shared values](bugs/routine-memory-counts-garbage-and-shared-values.md)
- [A routine opened a cursor with the name of the client's](bugs/routine-reuses-declared-cursor-name.md)
- [SET in a routine prevented a replay](bugs/routine-setting-prevents-replay.md)
- [Recursive calls exhausted the heap](bugs/routine-variables-exhaust-heap.md)
- [set_config under a row limit reported success and set nothing](bugs/row-limit-discards-set-config.md)
- [A portal ran past its row limit if a view had the side effects](bugs/row-limit-ignored-through-view.md)
- [`ROW(...) IS NULL` ran the volatile calls of every field](bugs/row-null-test-evaluates-all-fields.md)
- [A hung read of a spilled transaction's files was not detected](bugs/row-store-hang-beside-spilled-locks-is-not-detected.md)
- [A volatile row subquery ran once for each column](bugs/row-subquery-runs-per-column.md)
- [A concurrent `DROP COLUMN` shifted the fields of a row variable](bugs/row-variable-keeps-dropped-column.md)
- [Scans of narrow tables loaded the wide rows of others, past `--memory`](bugs/scans-load-wide-rows-of-other-tables.md)
- [New indexes and sequences of a table did not need CREATE on its schema](bugs/schema-create-privilege-not-checked.md)
- [The holder of the schema lock queued behind other long statements](bugs/schema-lock-holder-queues.md)
- [Schema changes waited for, or failed, those of other databases](bugs/schema-lock-spans-databases.md)
- [A `setSchema` that met its node's failure survived the rollback](bugs/schema-set-in-lost-transaction-leaks.md)
- [A row lock ignores a `lock_timeout` that its query's select list sets](bugs/select-list-lock-timeout-ignored.md)
- [A type change of both sides of a partitioned table's key to itself failed](bugs/self-referencing-partitions-refuse-type-change.md)
- [`textsend` ignored `client_encoding`](bugs/send-function-ignores-client-encoding.md)
- [Sequence values ignored the order of a row lock if the row's bytes were unchanged](bugs/sequence-drawn-before-row-lock.md)
- [A query ignored its own `set_config('lock_timeout', ...)`](bugs/set-config-lock-timeout-ignored.md)
- [SET SCHEMA, OWNER TO and the row security actions blocked no writer](bugs/set-schema-loses-concurrent-row.md)
- [A lost reply to COMMIT erased all of the session's sequence values](bugs/settled-commit-erases-currval.md)
- [A settled commit of a pipeline counted as a crash](bugs/settled-pipeline-commit-counts-as-crash.md)
- [`pg_shdepend` listed only the current database](bugs/shared-dependencies-omit-databases.md)
- [A parameter that was assigned to a domain was not rounded in a later clause](bugs/shared-parameter-differs-in-later-clause.md)
- [A parameter that was assigned to a domain was rounded for its other uses too](bugs/shared-parameter-takes-domain-modifier.md)
- [An autocommit write that had committed got 53200](bugs/shed-reader-gets-error-for-commit.md)
- [A short build failed in all its attempts beside one writer](bugs/short-build-fails-beside-writer.md)
- [Small requests got 53200 while large transactions filled the budget](bugs/short-parameter-refused.md)
- [A short whole-table write never committed beside inserts](bugs/short-write-never-excludes-writers.md)
- [SKIP LOCKED and NOWAIT kept the lock of a deleted row's key](bugs/skip-locked-keeps-lock-of-deleted-row.md)
- [SKIP LOCKED omitted a row whose key had changed](bugs/skip-locked-omits-moved-row.md)
- [migrate --skip-refused gave roles access that they lacked in the source](bugs/skip-refused-grants-access.md)
- [`--skip-refused` let a cutover omit a new partition](bugs/skip-refused-omits-new-partition.md)
- [An insertion that had waited and skipped its row got 40001 in a failover](bugs/skipped-insert-that-waited-fails-replay.md)
- [A row whose move was skipped was in no transition table](bugs/skipped-move-missing-from-old-table.md)
- [A slot's creation waited for its own transaction](bugs/slot-creation-waits-for-itself.md)
- [A subscription missed a gap before its first stream](bugs/slot-gap-before-first-stream-is-ignored.md)
- [A slot's changes were lost if reading them began a transaction block](bugs/slot-read-in-block-loses-changes.md)
- [Where a majority was slow, one takeover after another timed out](bugs/slow-majority-never-completes-takeover.md)
- [A slow node refuses a statement instead of ending its session](bugs/slow-node-refuses-instead-of-shedding.md)
- [Writes and logins were held while a node applied the log after a failover](bugs/slow-takeover-holds-writes-and-logins.md)
- [`SlowTakeoverTest` failed on a busy host](bugs/slow-takeover-test-races-with-view.md)
- [Small definitions filled the heap below their limit](bugs/small-definitions-fill-heap-below-limit.md)
- [One follower that is short of disk aborts transactions on healthy nodes](bugs/small-follower-disk-aborts-transactions.md)
- [Five narrow forms gave other values than PostgreSQL](bugs/small-type-resolution-differences.md)
- [A subscription lost transactions when its thread was descheduled during a poll](bugs/socket-timeout-discards-stream-bytes.md)
- [A query sorted and grouped the rows of a locking subquery by their values before the wait](bugs/sort-above-lock-is-omitted.md)
- [PostgreSQL's dump of a sorted VALUES view did not restore](bugs/sorted-values-view-does-not-restore.md)
- [A correlated subquery got the rows of a sorted view in reverse order](bugs/sorted-view-reversed.md)
- [Spilled hash joins took a node's resident size past `--memory`](bugs/spilled-joins-raise-resident-size.md)
- [A READ COMMITTED write missed a row that a spilled transaction had renumbered](bugs/spilled-key-reuse-loses-update.md)
- [A READ COMMITTED UPDATE missed a row among over 4,096 spilled moves](bugs/spilled-move-of-many-equal-rows.md)
- [A spill changed the fields of records](bugs/spilled-record-arrays.md)
- [A stream omitted the rows that a spilled transaction wrote between two publications](bugs/spilled-transaction-hides-unpublished-writes.md)
- [A READ COMMITTED fetch or COPY got 40001 for a row that a spilled commit had updated](bugs/spilled-update-fails-read-committed.md)
- [A STABLE function used a temporary index that was newer than its rows](bugs/stable-function-reads-later-temporary-index.md)
- [A STABLE function saw the earlier rows of a large `COPY`](bugs/stable-function-sees-rows-of-its-copy.md)
- [The number of calls of a STABLE function revealed hidden rows](bugs/stable-operand-reveals-hidden-rows.md)
- [An INSERT was acknowledged with the leftover reply of a failed pipeline](bugs/stale-prefetched-reply-loses-insert.md)
- [A reader gets 40001 for an ID, a sequence value or an advisory lock](bugs/stale-reader-cannot-take-id-or-lock.md)
- [A transaction whose reads had failed validation committed a function's writes](bugs/stale-reader-commits-function-write.md)
- [A stale reader made a round trip for each nextval](bugs/stale-reader-draws-values-one-by-one.md)
- [A commit that stalled for 100 ms looked like a step of the clock](bugs/stalled-commit-looks-like-clock-step.md)
- [A stalled consumer delayed the other slots of its node](bugs/stalled-consumer-throttles-other-slots.md)
- [A follower with a stalled disk kept its row locks](bugs/stalled-follower-keeps-row-locks.md)
- [Stalled handshakes delayed other logins on an idle node](bugs/stalled-handshakes-delay-logins.md)
- [A body needed its caller's USAGE of each schema](bugs/standard-body-needs-schema-usage.md)
- [A statement that began before a `REVOKE` read rows from after it](bugs/statement-reads-rows-after-revoke.md)
- [Stopping the coordinator beside a large commit delays other writes for over 3 s](bugs/stop-beside-a-large-commit-delays-writes.md)
- [A stopped memory holder outlived its node](bugs/stopped-holder-outlives-node.md)
- [Closing a portal that had written got 57014 under log backpressure](bugs/stopped-portal-fails-under-backpressure.md)
- [A canceled procedure kept the session state of the transaction that it rolled back](bugs/stopped-procedure-keeps-uncommitted-state.md)
- [A stored literal lost the schema of its type](bugs/stored-literal-loses-type-schema.md)
- [A stored regproc names another function after an upgrade](bugs/stored-regproc-changes-in-upgrade.md)
- [A setval in a view or a default ran twice after a lost reply](bugs/stored-setval-runs-twice.md)
- [A definition that named its database failed after a rename, and in a copy](bugs/stored-text-keeps-database-name.md)
- [A streamed query could not call a volatile function through a stable one](bugs/streamed-query-refuses-volatile-callee.md)
- [A write failed after a streamed query with late random values](bugs/streamed-read-fails-later-write.md)
- [A member that was stuck behind hid slow links](bugs/stuck-follower-hides-slow-links.md)
- [A correlated subquery called its volatile set-returning function once for each outer row](bugs/subquery-repeats-volatile-function.md)
- [A subscription copied a partition twice](bugs/subscription-copies-partition-twice.md)
- [A subscription copied a replaced partition as empty](bugs/subscription-copies-replaced-partition-as-empty.md)
- [A subscription copied a rewritten table as empty](bugs/subscription-copies-rewritten-table-as-empty.md)
- [A subscription ignored the settings of its database](bugs/subscription-ignores-database-settings.md)
- [A subscription read its publisher in the node's time zone](bugs/subscription-ignores-publisher-time-zone.md)
- [A subscription ignored sslrootcert under sslmode=require](bugs/subscription-ignores-root-certificate.md)
- [A subscription's triggers saw many transactions as one](bugs/subscription-merges-trigger-transactions.md)
- [A subscribed row that moved fired an UPDATE trigger](bugs/subscription-move-fires-update-trigger.md)
- [A subscription or a migration can silently omit changes](bugs/subscription-omits-changes.md)
- [A subscription refused a `TRUNCATE` of tables that a partitioned table references](bugs/subscription-refuses-truncate-of-partitions.md)
- [A subscription skipped the change of a row that was equal to its identity, but not identical](bugs/subscription-skips-equal-full-identity.md)
- [A deferred check ran the table owner's function as the subscription's owner](bugs/subscription-truncate-defers-check-to-superuser.md)
- [A subscription's worker freed the temporary table of another](bugs/subscription-workers-share-process-id.md)
- [A successor decoded a minute of schema changes after its election](bugs/successor-loads-catalog-after-election.md)
- [Swapping could void the high-water mark](bugs/swapping-voids-high-water-mark.md)
- [quorate_switchover() waited for its own transaction](bugs/switchover-blocked-by-own-transaction.md)
- [A pending switchover delayed a slow handover, and SIGTERM took 15 s](bugs/switchover-drain-has-no-deadline.md)
- [A lock waiter got 40001 after a switchover](bugs/switchover-fails-lock-waiter.md)
- [A switchover failed a transaction whose first command was SAVEPOINT](bugs/switchover-fails-savepoint-transaction.md)
- [CREATE INDEX CONCURRENTLY got 08007 while it waited for a switchover](bugs/switchover-fails-waiting-concurrent-index.md)
- [A switchover held writes for an attempt that could not succeed](bugs/switchover-holds-writes-in-vain.md)
- [A table copy blocked a synchronous publisher forever](bugs/table-copy-blocks-synchronous-publisher.md)
- [A table copy decoded UTF-8 with the database's `client_encoding`](bugs/table-copy-decodes-with-default-client-encoding.md)
- [A table copy missed a commit that PostgreSQL had yet to finish](bugs/table-copy-misses-unfinished-commit.md)
- [A table copy failed if the publisher had revoked `pg_locks`](bugs/table-copy-needs-pg-locks.md)
- [A table copy waited forever on a lost connection](bugs/table-copy-waits-forever-after-publisher-reboot.md)
- [Temporary DDL kept names that it had resolved before an awaited rename](bugs/temporary-claim-misses-awaited-rename.md)
- [A temporary table from a rolling upgrade lost its default when the sequence was renamed](bugs/temporary-default-lost-after-upgrade.md)
- [A temporary table's default failed after another session dropped its sequence](bugs/temporary-default-outlives-sequence.md)
- [A temporary table's dropped default returns with a new sequence of the same name](bugs/temporary-default-uses-recreated-sequence.md)
- [The temporary definitions of idle sessions exhausted the heap](bugs/temporary-definitions-exhaust-heap.md)
- [A large temporary table with an enum got 40001 beside unrelated DDL](bugs/temporary-enum-table-fails-on-unrelated-ddl.md)
- [DDL on a temporary table got 40001 after any unrelated schema change](bugs/temporary-index-fails-on-unrelated-ddl.md)
- [Renaming a temporary table got 40001 beside unrelated DDL](bugs/temporary-rename-conflicts-with-any-ddl.md)
- [A killed node's temporary tables stayed once its clients had reconnected](bugs/temporary-storage-survives-restart.md)
- [One temporary table made a node retain every obsolete catalog](bugs/temporary-table-retains-catalogs.md)
- [A foreign key from text to regclass left an orphan](bugs/text-key-to-regclass-leaves-orphan.md)
- [Think time makes an idle cluster refuse waits for rows](bugs/think-time-refuses-row-waits.md)
- [A time without colons was refused before a negative offset](bugs/time-input-with-offset.md)
- [The time zone record made the catalog unreadable for 9f169e00](bugs/time-zone-record-breaks-version-3-nodes.md)
- [A slow scan of tombstones looked like a hung disk, and deposed three coordinators](bugs/tombstone-scan-deposes-coordinators.md)
- [`transaction_deferrable` always showed `off`](bugs/transaction-deferrable-shows-off.md)
- [A transaction of the size that the docs promised got 54000](bugs/transaction-limit-below-documented.md)
- [A large error in another client encoding blocked an event loop](bugs/transcoded-error-blocks-event-loop.md)
- [A trigger with a transition table prevented a replay](bugs/transition-table-prevents-replay.md)
- [A trim overtook a cut that waited for a stalled log](bugs/trim-overtakes-queued-cut.md)
- [A large commit with a range deletion was copied twice into native memory](bugs/truncate-and-reload-bypasses-ingestion.md)
- [A `TRUNCATE` of many partitions stopped apply on every replica](bugs/truncate-of-many-partitions-stalls-replicas.md)
- [A TRUNCATE with a partitioned table stopped the way back](bugs/truncate-stops-reverse-subscription.md)
- [A single node that had lost its rows suggested trusting its empty disk](bugs/trusted-node-without-data.md)
- [Flyway applied a migration twice, and failed one of over a minute](bugs/try-lock-misses-previous-holder.md)
- [ALTER TYPE ignored partition keys](bugs/type-change-breaks-partition-key.md)
- [ALTER COLUMN TYPE still omitted some implicit casts](bugs/type-change-omits-some-casts.md)
- [ALTER COLUMN TYPE changed the meaning of a stored expression](bugs/type-change-reinterprets-literal.md)
- [ALTER COLUMN TYPE kept a constraint's mode, and got 55006 needlessly](bugs/type-change-with-deferred-constraints.md)
- [A literal that an unapplied migration made a time value was read at its first use](bugs/unapplied-migration-delays-time-literal.md)
- [A rollback kept the draws after an `ALTER SEQUENCE` that changed no value](bugs/unchanged-alter-sequence-keeps-draws.md)
- [A node served uncommitted log events while it installed a snapshot](bugs/uncommitted-events-during-snapshot-install.md)
- [A spilled transaction that did not fit three disks left no quorum](bugs/uncommitted-spill-fills-followers-at-every-start.md)
- [The documented undo command failed on three kinds of table](bugs/undo-fails-on-some-tables.md)
- [The documented undo procedure set the live sequences back](bugs/undo-procedure-rewinds-sequence.md)
- [The documented undo command copied no row of a table outside public](bugs/undo-skips-qualified-table.md)
- [A lock's next holder was answered before a commit without writes was durable](bugs/undone-writer-releases-lock-early.md)
- [With pgjdbc's autosave, an error in an unfetched row fails the transaction](bugs/unfetched-row-error-fails-autosave-commit.md)
- [A unique index ignored `bpchar_ops`](bugs/unique-index-ignores-operator-class.md)
- [The ID of an 08007 stayed "in progress" until the next election](bugs/unknown-outcome-never-resolves.md)
- [A write hung if the coordinator's JDK lacked its session's time zone](bugs/unknown-time-zone-hangs-write.md)
- [A statement that had released an advisory lock ran again without it](bugs/unlock-reruns-without-advisory-lock.md)
- [An update between two timestamps that equal no date skipped its foreign key](bugs/unmatched-timestamp-update-is-unchecked.md)
- [A materialized view without data answered LIMIT 0](bugs/unpopulated-view-answers-limit-0.md)
- [A role without privileges blocked all DDL with BEGIN; ANALYZE](bugs/unprivileged-role-holds-schema-lock.md)
- [Without I/O counters, a hung read went unnoticed](bugs/unreadable-io-counters-hide-hung-read.md)
- [Unrelated DDL restarted a write at each partition](bugs/unrelated-ddl-restarts-partitioned-write.md)
- [An exclusion constraint accepted conflicts while its index awaited a repair](bugs/unrepaired-exclusion-index-accepts-conflict.md)
- [A READ COMMITTED write missed the commit of the previous `LOCK TABLE` holder](bugs/update-misses-commit-of-table-locker.md)
- [An update skipped the check of a composite column](bugs/update-skips-check-of-composite.md)
- [An upgrade changes the type of a stored NULLIF](bugs/upgrade-breaks-nullif-definitions.md)
- [The raise to version 4 broke views that combine whole rows](bugs/upgrade-breaks-whole-row-views.md)
- [An upgrade changed stored definitions with `NULLIF` of a domain](bugs/upgrade-changes-stored-nullif.md)
- [In a rolling upgrade, older nodes trust index entries that a newer coordinator computed](bugs/upgrade-failover-accepts-duplicate.md)
- [A coordinator of 0.1.0 ignored session_replication_role](bugs/upgrade-ignores-replication-role.md)
- [An index missed rows if its function reached NULLIF through a stable routine](bugs/upgrade-leaves-stale-nullif-index.md)
- [After an upgrade, rows violated a check that was marked valid](bugs/upgrade-leaves-violated-check.md)
- [An upgraded cluster lacked the monitoring roles](bugs/upgrade-omits-monitoring-roles.md)
- [Under a coordinator of 0.1.0, a write after SET CONSTRAINTS got 0A000](bugs/upgrade-refuses-set-constraints.md)
- [A new built-in type or overload broke stored definitions](bugs/upgrade-shadows-enum-named-trigger.md)
- [DDL in a mixed cluster stored operators that older members cannot bind](bugs/upgrade-stores-newer-overload.md)
- [A rolling upgrade stored views that older members cannot bind](bugs/upgrade-stores-recursive-except-view.md)
- [A `refcursor` column stopped the older nodes of a rolling upgrade](bugs/upgrade-stores-refcursor-column.md)
- [DDL in a mixed cluster stored expressions that 0.1.0 cannot bind](bugs/upgrade-stores-unreadable-definition.md)
- [A coordinator of 0.1.0 deleted a permanent table in place of a temporary one](bugs/upgrade-temp-table-deletes-permanent.md)
- [ADD COLUMN corrupted a whole-row index that d28f5e9 had stored](bugs/upgraded-whole-row-index-goes-stale.md)
- [A `BEGIN ATOMIC` body with an upsert did not restore](bugs/upsert-body-does-not-restore.md)
- [Single-row upserts and deletes on a secondary unique index deadlock](bugs/upsert-deadlocks-with-delete.md)
- [pgjdbc's `DateStyle=ISO` discarded the field order of the URL](bugs/url-date-style-is-ignored.md)
- [A replay failed after a statement whose access log did not hold](bugs/validated-statement-fails-replay.md)
- [`VALUES` accepted `FOR UPDATE OF "*VALUES*"`](bugs/values-accepts-named-locking-clause.md)
- [A star in VALUES was one record](bugs/values-star-not-expanded.md)
- [A variadic transition function with a domain parameter was not found](bugs/variadic-transition-function-rejects-domain.md)
- [An aggregate could not have a `VARIADIC` transition function](bugs/variadic-transition-function.md)
- [quorate verify failed a table with a check on the text of a float](bugs/verify-fails-check-of-float-text.md)
- [verify never ended in a rolling upgrade from cluster version 2](bugs/verify-hangs-in-mixed-cluster.md)
- [verify never ended while a member was cut off from the coordinator](bugs/verify-hangs-on-partitioned-member.md)
- [A default statement_timeout canceled verify](bugs/verify-inherits-statement-timeout.md)
- [verify passed without comparing any index](bugs/verify-skips-indexes-with-exit-0.md)
- [`quorate verify` ran a database owner's function as the superuser](bugs/verify-uses-database-owners-search-path.md)
- [A constant had version 4's result at version 3](bugs/version-3-folds-later-result.md)
- [Version 3 stored new system columns, column definition lists and encodings](bugs/version-3-stores-unreadable-definitions.md)
- [A write through a view did not lock the view](bugs/view-change-loses-concurrent-row.md)
- [A short query that named a large view many times ended its node](bugs/view-expansion-ends-node.md)
- [A view's whole row of a function WITH ORDINALITY gained later columns](bugs/view-gains-column-with-ordinality.md)
- [Locking through a view checked the caller's privilege on the table](bugs/view-lock-checks-base-table.md)
- [The raise to version 4 qualified a column with a shadowed alias](bugs/view-migration-uses-shadowed-alias.md)
- [A whole-table write through a view or in a routine never committed beside inserts](bugs/view-write-never-excludes-writers.md)
- [A volatile function beside a set-returning one ran less often than in PostgreSQL](bugs/volatile-call-missing-after-last-set-row.md)
- [Equal volatile calls shared one value](bugs/volatile-calls-merged.md)
- [READ COMMITTED inserts that waited for the same writer deadlocked](bugs/waiting-inserts-deadlock-on-share-lock.md)
- [The warm-up failed on a host that was short of CPU](bugs/warm-up-fails-on-starved-host.md)
- [One COPY field of 120 MiB ended the node](bugs/wide-copy-ends-node.md)
- [A write of one wide row and an index entry could run forever and fill the log](bugs/wide-row-write-never-ends.md)
- [A multi-row INSERT into a wide table ended two nodes](bugs/wide-table-insert-ends-two-nodes.md)
- [Raising a column's limit gave 40001 to open transactions that had selected it](bugs/widening-fails-open-transactions.md)
- [Widening an integer did not validate a check that depends on its width](bugs/widening-skips-check.md)
- [The arguments of window calls ran for rows that did not use them](bugs/window-arguments-run-for-every-row.md)
- [An idle node held and refused blocks with think time](bugs/window-throttles-think-time.md)
- [A data-modifying WITH query in SET corrupted indexes](bugs/with-query-in-set-corrupts-indexes.md)
- [An autocommit write through the wrapper got 0A000 after ADD COLUMN](bugs/wrapper-autocommit-fails-after-add-column.md)
- [An autocommit write through the wrapper ignored its query timeout](bugs/wrapper-autocommit-ignores-query-timeout.md)
- [An autocommit write through the wrapper got 40001 on a healthy cluster](bugs/wrapper-autocommit-not-retried.md)
- [A batch that failed at its commit threw no `BatchUpdateException`](bugs/wrapper-batch-commit-error-type.md)
- [The wrapper gave 08007 for a `CALL` inside a transaction](bugs/wrapper-call-in-transaction-gets-08007.md)
- [The wrapper's commit computed every unread row](bugs/wrapper-commit-drains-cursor.md)
- [The wrapper did not follow `readOnlyMode` in autocommit](bugs/wrapper-ignores-read-only-mode.md)
- [One failed login moved all of the wrapper's sessions off a healthy node](bugs/wrapper-login-failure-moves-sessions.md)
- [`DatabaseMetaData` did not follow its connection to another node](bugs/wrapper-metadata-stays-on-failed-node.md)
- [A connection of the JDBC wrapper moved without the state that a routine had created](bugs/wrapper-moves-without-routine-state.md)
- [`getNotifications` with a timeout ended a healthy session](bugs/wrapper-notification-wait-resets-socket.md)
- [The JDBC wrapper got 25P01 for `setval` over a view with a volatile function](bugs/wrapper-refuses-setval-over-view.md)
- [The JDBC wrapper reports 40001 after the write of a domain's check in a literal](bugs/wrapper-reports-40001-for-domain-input.md)
- [The JDBC wrapper reported 40001 after an effect that its text did not show](bugs/wrapper-reports-40001-for-hidden-effect.md)
- [The JDBC wrapper reported 40001 for a call that had changed a replication slot](bugs/wrapper-reports-40001-for-slot-function.md)
- [The JDBC wrapper reported 40001 for a query that had committed a write](bugs/wrapper-reports-40001-for-unseen-write.md)
- [The JDBC wrapper's second run of a query took a session advisory lock twice](bugs/wrapper-rerun-takes-advisory-lock-twice.md)
- [The wrapper retried a write with a consumed Reader](bugs/wrapper-retries-consumed-reader.md)
- [The JDBC wrapper's retry repeated effects that no rollback undoes](bugs/wrapper-retry-repeats-routine-effects.md)
- [Through the wrapper, an autocommit UPDATE of a whole table never succeeded beside inserts](bugs/wrapper-whole-table-update-never-succeeds.md)
- [Another session's read after a write's lock wait missed the previous holder's commit](bugs/write-after-lock-wait-misses-commit.md)
- [A short write timed out because it repeated earlier long queries](bugs/write-after-long-reads-times-out.md)
- [A statement repeated from a savepoint after 40001 wrote with an obsolete schema](bugs/write-with-obsolete-schema.md)

## Bugs: not reproduced

- [One transaction of a recorded load got 3B001](bugs/recorded-load-got-3b001.md)

## Bugs: open

- [A bulk load reports a later row's error before a duplicate](bugs/bulk-load-reports-duplicate-late.md)
- [A `"char"` above 127 sorts before the lowercase letters](bugs/char-high-byte-order.md)
- [A pause of G1 can cause an election in the resource mix](bugs/collection-pause-causes-election.md)
- [Scans next to a wide table can take a node past `--memory`](bugs/coordinator-exceeds-memory-in-the-mix.md)
- [The lookup of a routine's cursor logs an internal error](bugs/cursor-lookup-gets-no-row.md)
- [A failed wait for a deferred lock aborts the whole transaction, despite a savepoint](bugs/deferred-lock-failure-loses-savepoint.md)
- [A definition keeps an operand's domain where PostgreSQL has the base type](bugs/definition-keeps-operand-domain.md)
- [A deposed coordinator reported a deleted row in `RETURNING`](bugs/deposed-coordinator-returns-stale-existence.md)
- [Some differences from PostgreSQL were documented instead of removed](bugs/differences-added-to-the-manual.md)
- [A duplicate in a secondary unique index did not wait for the row's writer](bugs/duplicate-does-not-wait-for-row-writer.md)
- [A forwarded `LISTEN` gets earlier notifications](bugs/forwarded-listen-gets-older-notifications.md)
- [An upgrade from 0.1.0 does not close its privilege holes by itself](bugs/kd5-earlier-holes.md)
- [READ COMMITTED can get 40001 with no failover](bugs/ke10-read-committed-gets-40001.md)
- [Short writes are slow beside several memory-hungry loads](bugs/ke13-resource-mix-latency.md)
- [A failover under 34,000 connections can delay a client for over 3 s](bugs/ke2-failover-with-34000-connections.md)
- [Schema changes wait over 3 s in failovers on a starved host](bugs/ke4-schema-changes-on-starved-host.md)
- [A failover after large commits can take over 3 s](bugs/ke7-failover-after-large-commits.md)
- [A killed node's reset can be lost](bugs/killed-node-reset-lost.md)
- [Commands before the first query fixed the snapshot and the modes](bugs/kl19-transaction-modes.md)
- [A whole machine that is restored from a period of one voter resumes that deployment](bugs/kl2-restored-machine-resumes-old-deployment.md)
- [Object IDs end at 2^31 and are never reused](bugs/kl5-object-ids-end.md)
- [`FaultsIT` runs a smaller load on few cores](bugs/kt2-fault-load-scales-with-cores.md)
- [Past its capacity, a cluster committed a third to three quarters of it](bugs/kt3-throughput-falls-past-capacity.md)
- [The routing simulator runs no parallel plans](bugs/kt4-simulator-omits-parallel-plans.md)
- [The benchmark of 34,000 connections asks for no transaction IDs](bugs/kt5-benchmark-omits-transaction-ids.md)
- [The fault suite leaves some promises unchecked](bugs/kt9-fault-suite-gaps.md)
- [migrate does not report LC_CTYPE = C or the currency symbol of en_US](bugs/migrate-omits-character-classification.md)
- [`quorate migrate` takes a date order in `--source` for the server's](bugs/migrate-stores-operator-date-order.md)
- [A READ COMMITTED statement ran again for a row that had moved](bugs/moved-row-reruns-read-committed.md)
- [A procedure that skips its COMMIT gets 08007 in a failover](bugs/procedure-without-commit-gets-unknown-outcome.md)
- [The raise to version 5 changed a function that a temporary table had stored results of](bugs/raise-misses-temporary-table.md)
- [Rare forms of OID alias constants change their meaning](bugs/rare-alias-constants-change-meaning.md)
- [A transaction is not replayed after the coordinator has replaced its sequence or clock values](bugs/replaced-values-forbid-replay.md)
- [A restarted node is slow under its full share of the load](bugs/restarted-node-is-slow-under-load.md)
- [Replication back to a source in EUC_JP skipped updates and changed text](bugs/reverse-replication-changes-euc-jp-text.md)
- [Remaining differences of routines and deferred triggers](bugs/routine-differences.md)
- [A `SECURITY DEFINER` function got 25006 for a lock in a READ ONLY transaction](bugs/security-definer-of-reader-cannot-lock.md)
- [A schema change stored rows whose domain check it had skipped](bugs/skipped-domain-check-stores-rows.md)
- [After a power loss, fewer than five voters wait for a learner or a former member](bugs/small-cluster-waits-for-learner.md)
- [The outputs of a subquery changed the number of its volatile calls](bugs/subquery-outputs-change-call-count.md)
- [After a power loss, three voters wait for their learner](bugs/three-voters-wait-for-learner.md)
- [A join with a union of constants kept its row after a lock wait](bugs/union-of-constants-keeps-its-row.md)
- [A window's probe misreads a rising load, and varying latency](bugs/window-probe-misreads-rising-load.md)

## Bugs: refuted

- [A cursor was thought to hide the loss of an advisory lock](bugs/cursor-hides-advisory-lock-loss.md)
- [Foreign keys accept pairs of types that PostgreSQL refuses](bugs/foreign-key-accepts-more-type-pairs.md)
- [verify reports a generated column after its scale is raised](bugs/generated-scale-fails-verify.md)
- [A join under `ROLLUP` was said to take quadratic time](bugs/join-under-rollup-is-quadratic.md)
- [A switchover gives up while a session holds an advisory lock](bugs/kl14-switchover-with-advisory-locks.md)
- [Tests were adapted to the default memory and to deferred locks](bugs/kt10-tests-adapted-to-the-code.md)
- [The earlier resource faults had been run again only in part](bugs/kt8-resource-inputs.md)
- [MERGE gave 21000 after a lock wait where PostgreSQL wrote a row](bugs/merge-recheck-order.md)
- [A connection that moved to another node has no currval](bugs/moved-connection-loses-currval.md)
- [A portal beyond 512 paused ones gets 53000](bugs/paused-portal-limit.md)
- [A prepared statement uses a later temporary table of the same name](bugs/prepared-statement-follows-temporary-table.md)
- [A READ ONLY transaction was thought to have an ID that it had not asked for](bugs/read-only-transaction-has-id.md)
- [A failed admission at a savepoint was thought to lose earlier statements](bugs/refused-admission-at-savepoint.md)
- [A streamed locking query might send rows of two snapshots](bugs/streamed-locking-read-two-snapshots.md)
- [Values drawn after an uncommitted `ALTER SEQUENCE ... RESTART` can repeat after a failover](bugs/uncommitted-restart-repeats-values.md)

## Verdicts on leads

- [Leads on wrong answers](leads/answers.md)
- [Leads on stored definitions, the catalog, privileges and limits](leads/catalog.md)
- [Leads on elections, membership and waits on other machines](leads/cluster.md)
- [Leads on a subscribed table that differed from its publisher's](leads/divergence.md)
- [Leads on what a session sees in a failover](leads/failover.md)
- [Leads on READ COMMITTED and locks](leads/isolation.md)
- [Leads on bulk writes, partitions and storage](leads/loads.md)
- [The promises that the manual weakened between c8213dc3 and 8459effd](leads/manual.md)
- [Known issues of routines, constraints and privileges](leads/privileges.md)
- [Leads on upgrades, deposed coordinators, LISTEN and COPY](leads/remaining.md)
- [Leads on routines and triggers](leads/routines.md)
- [Leads on the heap, cold code and a killed node's sockets](leads/runtime.md)
- [Leads on slots, subscriptions and migration](leads/streams.md)
- [Leads on table copies and clients](leads/table-copies-and-clients.md)
- [Leads on dumps, restored directories and disaster recovery](leads/tools.md)
- [Leads on upgrades and dumps](leads/upgrade.md)
- [Leads on values, types and prepared statements](leads/values.md)
