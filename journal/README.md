# Journal

Each entry records one design decision: the problem, the options, their numbers, and what failed. The figures below
are from the time of the decision, and many are single runs on a busy machine; the entry gives the conditions.
A dash means that the entry has no figure for the decision as a whole. [Performance](../docs/performance.md) has the
current figures.

## Replication and failover

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [design-family](design-family.md) | Raft's rules over interleaved transaction events, in a state machine with no I/O | At most 15% of the protocol thread at 300,000 events a second |
| [elections](elections.md) | Candidates defer to the best log, a closed connection starts an election, and the timeout is 500 ms | Simulated median outage after a kill: 24 ms, against 285 without ranking |
| [exit-signal](exit-signal.md) | A socket in a private descriptor table closes before a killed process frees its memory | Outage from 399-568 ms to 86-121 |
| [outage-bound](outage-bound.md) | Heartbeats carry a timestamp, so that timeouts of consecutive faults do not add up | Simulated fault chains over 3 s: from 274 of 1,440 to 0 |
| [stalled-successor](stalled-successor.md) | A successor keeps the takeover's short timeouts for 1.5 s | The next coordinator is ready within 400-700 simulated ms; waits had reached 4.7 s |
| [longest-waits](longest-waits.md) | An isolated node falls silent after 200 ms, and an earlier failover cancels no probation | A wrapper client leaves a bridged coordinator in 1.1 s instead of 1.9; two hung disks still take 2.75 s |
| [large-commits](large-commits.md) | A large transaction is sorted as its events arrive | Outage after a commit of 11 million rows: from 33-42 s to 0.13-0.71 |
| [takeover-warm-up](takeover-warm-up.md) | A follower runs writes on a scratch database at startup | Median switchover gap from 180 to 114 ms, with noise as large |
| [old-and-empty-disks](old-and-empty-disks.md) | A restarted node votes only with a high-water mark or after catching up | Without the mark's check, 200 of 2,000 simulator seeds fail |
| [rejoin](rejoin.md) | The log is held for an absent member, and a rebuild reuses files | After ten minutes down, ready in 46 s with no snapshot |
| [replica-threads](replica-threads.md) | One protocol thread owns the log sockets, and a group waits at most 1 ms | A third fewer syncs on the coordinator |

## Storage

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [log-format](log-format.md) | Checksummed frames in recycled, zero-filled segments | Median write and sync from 801-879 µs to 368-446 |
| [row-store](row-store.md) | RocksDB with sorted apply batches and an off-heap row cache | The cache saves about 13% of the event loops' CPU |
| [write-buffer](write-buffer.md) | Sorted runs in Java are drained into the memtable | Apply from 40-43 µs a transaction to 14-18 |
| [empty-ranges](empty-ranges.md) | Each table remembers the ranges that hold only tombstones | A priority queue after 12 s: from 3,038-3,535 µs a job to 518-611 |
| [short-scans](short-scans.md) | Inline key prefixes for validation; no iterator pool and no C API | Validation from 10.5% of the profile to 4.2% |
| [key-and-row-encodings](key-and-row-encodings.md) | Variable-length ordered keys, length-prefixed fields and binary jsonb | A jsonb member lookup from 391-438 ms to 51-174 |
| [large-data](large-data.md) | One cold read in eight fills the block cache, a purge marks no file for compaction, and scans skip spans of commits | From 5,600-8,500 writes a second to 19,700-21,400, with a larger memory limit too. Spans, on five machines: from 7,000 to 11,300 |
| [bulk-and-scan-speed](bulk-and-scan-speed.md) | A multiplied key hash, and a reused JNI buffer | A lock table insertion from 963-1,319 ns to 546-652 |
| [bulk-writes](bulk-writes.md) | New storage takes no locks, and ordered input is not sorted | `pgbench -i` from 20.1 s to 8.7, with the write buffer |

## Transactions

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [concurrency-control](concurrency-control.md) | Locked writes, reads validated by column and predicate, and a snapshot that advances | - |
| [local-execution](local-execution.md) | Statements run on the session's node, and the coordinator repeats them at COMMIT | On five machines, from 7,070 writes a second to 17,600 |
| [hot-row-locks](hot-row-locks.md) | A commit spins briefly for a lock, and a release wakes two commits | One row: from 2,950 writes a second to 16,400 |
| [undurable-commits](undurable-commits.md) | An update is evaluated on every value that a failover could leave | Costs 0.3 µs an update, and 30 ns for each pending version |
| [read-committed](read-committed.md) | A statement keeps its snapshot and rechecks the locked row | - |
| [skip-locked](skip-locked.md) | `SKIP LOCKED` validates the added rows that no other worker has taken | Costs no retries on a FIFO backlog, and 29% with priorities |
| [catalog-reads](catalog-reads.md) | Name lookups and catalog queries are validated, by ID | - |
| [rerun-side-effects](rerun-side-effects.md) | A discarded attempt restores the session's state, or forbids the rerun | - |
| [constraints](constraints.md) | Keys are locked whether present or not, and one deferred check serves every case | 50,000 upserts in 232-319 ms, against PostgreSQL's 433-556 |
| [idempotency-keys](idempotency-keys.md) | A key is an ordinary write, under a prefix for each day of uptime | Disk at 12,000 keys a second: from 1.4 TB to 340 GB, extrapolated |

## SQL

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [sql-parser](sql-parser.md) | A recursive-descent parser with no backtracking | 1.9-4.4 µs for a ledger statement, against JSqlParser's 54-130 |
| [literal-templates](literal-templates.md) | The syntax tree and the binder approve each literal that becomes a parameter | Differences from PostgreSQL: from 61 in one seed to none in 30 |
| [plan-cache](plan-cache.md) | Statements and plans belong to the node | A point `UPDATE` from 32-71 µs to 1.5-2.8 |
| [query-planner](query-planner.md) | One top-down pass, and index probes that switch to a hash table | The switch: a million-row NOT EXISTS from 10 s to 4.0-4.6 |
| [custom-plans](custom-plans.md) | A statement that reads over 400 rows is planned again for its values | A query on a common value from 1,141-1,482 ms to 6.3-9.6 |
| [composite-keys](composite-keys.md) | Index prefixes are sampled, and a range with more conditions counts as smaller | Order entry from 1,383-1,671 µs to 855-1,053, with two other changes |
| [executor-model](executor-model.md) | All operators of an execution share one frame of slots | A prepared point read takes 109-159 ns |
| [parallel-queries](parallel-queries.md) | Fork and join over batches of key ranges | `count(*)` of 3 million rows from 470-583 ms to 82-94 |
| [spilling](spilling.md) | Mapped hash tables, packed sort prefixes, and moving window frames | A spilled join from 8.7-12.6 s to 4.5-5.3 |
| [value-representation](value-representation.md) | Plain objects, with one class for each family of types | Over 34 function workloads, a median of 0.78 times PostgreSQL's time |
| [postgres-results](postgres-results.md) | An own regular expression automaton, rewritten templates and correctly rounded floats | Differences in `exp`: from 1,096 of 20,599 arguments to 12 |
| [application-sql](application-sql.md) | SQL is added where real frameworks stopped | - |
| [do-blocks](do-blocks.md) | A `DO` block is one statement, without variables or loops | - |
| [temporary-tables](temporary-tables.md) | Rows are replicated, and definitions are session state | - |

## Catalog and schema changes

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [catalog-and-schema-changes](catalog-and-schema-changes.md) | The catalog is keys in the row store, held in persistent maps | Creating 1,000 tables from 14.6 s to 3.6-7.9 |
| [catalog-load-race](catalog-load-race.md) | A load compares the stamp before it decodes, and the cache evicts by recency | Loads on a coordinator fell from 1,685 in four faults to none |
| [online-schema-changes](online-schema-changes.md) | Validation reads a fixed snapshot, and raising a limit takes no conflicting lock | Under load, no failed transaction, and a longest outage of 93 ms |
| [stored-definitions](stored-definitions.md) | A literal is stored as the text of its value, and a view keeps its old names | Differences from PostgreSQL: from 72 and 10 in one seed to none |
| [system-catalogs](system-catalogs.md) | Rows are derived from the catalog when they are read | A lookup of one table costs two to three times PostgreSQL's |

## Sessions and clients

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [session-forwarding](session-forwarding.md) | Statements are forwarded, with predicted replies and whole pipelines | Autocommit through a follower from 4,939-6,481 a second to 8,666-10,825 |
| [statement-threads](statement-threads.md) | Short statements run on the event loop, and long ones on platform threads | A third less CPU than virtual threads |
| [shared-loops](shared-loops.md) | Under CPU contention, a few threads poll all event loops | From 22,500 writes a second to 26,500, or 32,700-34,000 with huge pages. Sized for latency, p99 at 12,000 a second from 400-1,150 ms to 12-58 |
| [admission-control](admission-control.md) | A high admission limit, lock grants by earliest waiter, and slower keep-alives | In overload, from 1,980 writes a second to 4,430, with other changes |
| [transaction-pacing](transaction-pacing.md) | An event loop starts a few transactions in each iteration | Nothing by itself; it keeps open transactions short in a backlog, and bounds the queue |
| [range-claims](range-claims.md) | A waiting batch claims the rest of its range against first locks | The batch is no longer the longest wait; not measured by itself |
| [reconnect-storm](reconnect-storm.md) | A long warm-up through forwarding and replay, and no unloading of compiled code | At half scale, the successor's compile time from 7.7 s to 2.9. At full scale, with pacing and five other changes, from 9.3 s to 2.2-2.6 in seven trials of eight on a quiet host |
| [session-memory](session-memory.md) | An idle session holds no buffer, thread or plan | About 4 KB of heap for each TLS connection |
| [memory-budget](memory-budget.md) | One budget that fails its largest consumer | Peak resident memory at `--memory 2g` from 2,240 MiB to 1,848 |
| [resource-mix](resource-mix.md) | An independent, seeded mix of memory-hungry loads runs beside the ledger | Three defects fixed, and the elections that pacing then removed |
| [overload-pacing](overload-pacing.md) | Long statements are paced to the collector, the cores and the log | From two elections in 200 s of the mix to none from pauses in ten minutes; rows of 30 MB can still exceed `--memory` |
| [jdbc-wrapper](jdbc-wrapper.md) | A 1 s read timeout, and the transaction's ID before COMMIT | Wait on a paused node from 2.0-2.2 s to 1.0-1.2; costs 8-18% of throughput |

## Operations and security

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [snapshots-and-repair](snapshots-and-repair.md) | A snapshot or backup is the files of a RocksDB checkpoint | A 77 MiB checkpoint transfers in 0.74-1.03 s |
| [point-in-time-recovery](point-in-time-recovery.md) | A client archives committed events, and incremental backups use hard links | 308 MB of log in a 57 MB archive, for 34 ms of CPU each MB |
| [cluster-version](cluster-version.md) | A replicated version decides which formats may be written | - |
| [stale-indexes](stale-indexes.md) | After an upgrade, expression indexes are compared and repaired in place | 50,000 stale entries among 500,000 rows repaired in 33 s |
| [diagnostics](diagnostics.md) | Statements are measured in the session, and waits are collected on demand | Costs 0.60-0.74% of CPU samples |
| [peer-security](peer-security.md) | Mutual TLS with a P-256 key derived from the cluster secret | 128 handshakes from 844-1,201 ms to 217-322 |
| [access-control](access-control.md) | Eight holes, each closed in a way that survives a rolling upgrade | - |
| [operator-trial](operator-trial.md) | The release archive is operated from the manual alone | A rolling upgrade under load lost none of 40,841 writes |

## Benchmarks

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [benchmark-method](benchmark-method.md) | One Poisson schedule for all clients, and three checks of the stored data | - |
| [baseline](baseline.md) | The first whole system is the reference | 10,396-12,545 writes a second, against PostgreSQL's 12,420-13,641 |
| [throughput](throughput.md) | Early lock release, fewer event loops, and ZGC on large heaps, against a roofline | CPU for each write transaction from about 1,700 µs to 670. With spread clients, from 23,200 writes a second to 34,000 |
| [five-machines](five-machines.md) | A follower forwards a pipeline together with its COMMIT | On hot rows, from 1,942-2,467 writes a second to 4,137-5,244 |
| [measurements-c58b583](measurements-c58b583.md) | The individual runs before local execution | 22,800 writes a second at a p99 under 25 ms, against PostgreSQL's 10,580 |

## Testing and reviews

| Entry | Decision | Measured gain or cost |
|---|---|---|
| [simulator](simulator.md) | Real replicas on a simulated clock, judged by their effects | About 16 ms of CPU for each seed |
| [routing-simulator](routing-simulator.md) | Real sessions and forwarding, checked against a serial model | Eight defects fixed; all 32 mutations detected |
| [fault-testing](fault-testing.md) | Recorded histories of real processes are checked against each promise | 13 revealed commits and 12 outages over the limit found in c58b583 |
| [cost-of-fixes](cost-of-fixes.md) | Each correctness fix is measured by coverage and by CPU samples on its lines | 1.2% of the server's CPU in all, and at most 0.5% for one |
| [differential-testing](differential-testing.md) | Statements from a typed grammar are compared with PostgreSQL | After the fixes, one difference in 100,000 expressions |
| [design-review](design-review.md) | Three model reviews of structure, resource use and concurrency | - |
| [specification-review](specification-review.md) | Three model reviews against the protocol's and the libraries' documents | - |
