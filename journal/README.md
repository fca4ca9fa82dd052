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

## Bugs

Each entry has the finder, the symptom, the cause, the fix, its cost and its test.
[cost-of-version-3](cost-of-version-3.md) has what the fixes cost together.

| Entry | Bug | Status |
|---|---|---|
| [automatic-savepoint-meets-failover](bugs/automatic-savepoint-meets-failover.md) | An automatic SAVEPOINT that is the first to meet a failover fails | fixed |
| [canceled-rollback-fails-next-statement](bugs/canceled-rollback-fails-next-statement.md) | The 57014 of a ROLLBACK TO reaches the next statement | fixed |
| [collection-pause-causes-election](bugs/collection-pause-causes-election.md) | A pause of G1 can cause an election in the resource mix | open |
| [coordinator-exceeds-memory-in-the-mix](bugs/coordinator-exceeds-memory-in-the-mix.md) | Scans next to a wide table can take a node past `--memory` | open |
| [declare-runs-side-effects](bugs/declare-runs-side-effects.md) | DECLARE ran side effects with no FETCH | open |
| [deferred-foreign-key-locks-early](bugs/deferred-foreign-key-locks-early.md) | A deferred foreign key locks its parent row at the statement | open |
| [deferred-lock-failure-loses-savepoint](bugs/deferred-lock-failure-loses-savepoint.md) | A failed wait for a deferred lock aborts the whole transaction, despite a savepoint | open |
| [differences-added-to-the-manual](bugs/differences-added-to-the-manual.md) | Some differences from PostgreSQL were documented instead of removed | open |
| [empty-archive-forgets-its-start](bugs/empty-archive-forgets-its-start.md) | An archive that was interrupted before its first event began again later | fixed |
| [empty-disk-hides-awaited-members](bugs/empty-disk-hides-awaited-members.md) | An empty node did not name the former members that it awaited | fixed |
| [ignored-savepoint-error-undoes-rows](bugs/ignored-savepoint-error-undoes-rows.md) | With pgjdbc's autosave, an ignored error of setSavepoint undid earlier rows | fixed |
| [interval-default-dumped-without-fields](bugs/interval-default-dumped-without-fields.md) | A dump changed the default of an interval column with fields | fixed |
| [kb6-portal-snapshot-at-execute](bugs/kb6-portal-snapshot-at-execute.md) | A portal took its snapshot at its first Execute | open |
| [kb8-upgraded-definitions](bugs/kb8-upgraded-definitions.md) | Definitions and rows of 0.1.0 can keep a wrong value after an upgrade | open |
| [kd5-earlier-holes](bugs/kd5-earlier-holes.md) | An upgrade from 0.1.0 does not close its privilege holes by itself | open |
| [ke10-read-committed-gets-40001](bugs/ke10-read-committed-gets-40001.md) | READ COMMITTED can get 40001 with no failover | open |
| [ke13-resource-mix-latency](bugs/ke13-resource-mix-latency.md) | Short writes are slow beside several memory-hungry loads | open |
| [ke2-failover-with-34000-connections](bugs/ke2-failover-with-34000-connections.md) | A failover under 34,000 connections can delay a client for over 3 s | open |
| [ke4-schema-changes-on-starved-host](bugs/ke4-schema-changes-on-starved-host.md) | Schema changes wait over 3 s in failovers on a starved host | open |
| [ke5-contended-writers-on-busy-host](bugs/ke5-contended-writers-on-busy-host.md) | Writers of contended rows wait over 3 s on a busy host | open |
| [ke7-failover-after-large-commits](bugs/ke7-failover-after-large-commits.md) | A failover after large commits can take over 3 s | open |
| [kl11-row-limit-runs-later-rows](bugs/kl11-row-limit-runs-later-rows.md) | Under a row limit, volatile functions also ran for later rows | open |
| [kl19-read-only-locks](bugs/kl19-read-only-locks.md) | A READ ONLY transaction could take no ID or advisory lock after a query | open |
| [kl19-transaction-modes](bugs/kl19-transaction-modes.md) | Commands before the first query fixed the snapshot and the modes | open |
| [kl5-object-ids-end](bugs/kl5-object-ids-end.md) | Object IDs end at 2^31 and are never reused | open |
| [kt2-fault-load-scales-with-cores](bugs/kt2-fault-load-scales-with-cores.md) | `FaultsIT` runs a smaller load on few cores | open |
| [kt4-simulator-omits-parallel-plans](bugs/kt4-simulator-omits-parallel-plans.md) | The routing simulator runs no parallel plans | open |
| [kt5-benchmark-omits-transaction-ids](bugs/kt5-benchmark-omits-transaction-ids.md) | The benchmark of 34,000 connections asks for no transaction IDs | open |
| [kt9-fault-suite-gaps](bugs/kt9-fault-suite-gaps.md) | The fault suite leaves some promises unchecked | open |
| [lock-keeps-renamed-table](bugs/lock-keeps-renamed-table.md) | `LOCK` also keeps the lock of a table that was renamed while it waited | open |
| [lock-timeout-in-set-ignored](bugs/lock-timeout-in-set-ignored.md) | A row lock ignores a `lock_timeout` from its statement's SET list or subquery | open |
| [mixed-dump-has-failed-index](bugs/mixed-dump-has-failed-index.md) | During an upgrade, a dump includes an index whose build had failed | open |
| [mixed-dump-omits-indexes](bugs/mixed-dump-omits-indexes.md) | In a rolling upgrade, pg_dump through a 0.1.0 node omits some indexes | open |
| [narrow-transaction-fills-zgc-heap](bugs/narrow-transaction-fills-zgc-heap.md) | Under ZGC, the largest transaction of narrow rows can get 53200 | open |
| [odbc-continues-in-new-transaction](bugs/odbc-continues-in-new-transaction.md) | psqlODBC continues in a new transaction after its own statement fails | open |
| [old-disks-without-evidence](bugs/old-disks-without-evidence.md) | Old disks with no sign of the cluster's growth can elect a coordinator | open |
| [prepared-enum-literal-follows-name](bugs/prepared-enum-literal-follows-name.md) | A prepared statement's enum literal follows the label's name | open |
| [loss-in-metadata-is-ignored](bugs/loss-in-metadata-is-ignored.md) | A rebooted node with a damaged or quarantined log ignored the newer voters | fixed |
| [mark-with-one-newer-voter-is-ignored](bugs/mark-with-one-newer-voter-is-ignored.md) | An empty disk ignored a mark that named one newer voter | fixed |
| [odbc-describe-hides-lost-transaction](bugs/odbc-describe-hides-lost-transaction.md) | psqlODBC reported a commit of a transaction that was lost in SQLDescribeCol | fixed |
| [odbc-describe-hides-timeout](bugs/odbc-describe-hides-timeout.md) | psqlODBC reports a commit of a transaction that timed out in SQLDescribeCol | open |
| [rollback-misses-commit-after-schema-change](bugs/rollback-misses-commit-after-schema-change.md) | After a schema change during a lock wait, a read after ROLLBACK missed the holder's commit | fixed |
| [replay-follows-later-lock-holder](bugs/replay-follows-later-lock-holder.md) | In a failover, a waiter can get a lock before its holder's replay | open |
| [select-list-lock-timeout-ignored](bugs/select-list-lock-timeout-ignored.md) | A row lock ignores a `lock_timeout` that its query's select list sets | fixed |
| [small-cluster-waits-for-learner](bugs/small-cluster-waits-for-learner.md) | After a power loss, fewer than five voters wait for a learner or a former member | open |
| [small-follower-disk-aborts-transactions](bugs/small-follower-disk-aborts-transactions.md) | One follower that is short of disk aborts transactions on healthy nodes | open |
| [stale-reader-cannot-take-id-or-lock](bugs/stale-reader-cannot-take-id-or-lock.md) | A reader gets 40001 for an ID, a sequence value or an advisory lock | open |
| [stored-regproc-changes-in-upgrade](bugs/stored-regproc-changes-in-upgrade.md) | A stored regproc names another function after an upgrade | open |
| [streamed-reader-fails-in-failover](bugs/streamed-reader-fails-in-failover.md) | A reader that runs on the coordinator can get 40001 in a failover | open |
| [slow-majority-never-completes-takeover](bugs/slow-majority-never-completes-takeover.md) | Where a majority was slow, one takeover after another timed out | fixed |
| [temporary-default-uses-recreated-sequence](bugs/temporary-default-uses-recreated-sequence.md) | A temporary table's dropped default returns with a new sequence of the same name | fixed |
| [undo-fails-on-some-tables](bugs/undo-fails-on-some-tables.md) | The documented undo command failed on three kinds of table | fixed |
| [upgrade-breaks-nullif-definitions](bugs/upgrade-breaks-nullif-definitions.md) | An upgrade changes the type of a stored NULLIF | fixed |
| [unapplied-migration-delays-time-literal](bugs/unapplied-migration-delays-time-literal.md) | A literal that an unapplied migration makes a time value is read at its first use | open |
| [unfetched-row-error-fails-autosave-commit](bugs/unfetched-row-error-fails-autosave-commit.md) | With pgjdbc's autosave, an error in an unfetched row fails the transaction | open |
| [upgrade-failover-accepts-duplicate](bugs/upgrade-failover-accepts-duplicate.md) | In a rolling upgrade, older nodes trust index entries that a newer coordinator computed | open |
| [values-accepts-named-locking-clause](bugs/values-accepts-named-locking-clause.md) | `VALUES` accepted `FOR UPDATE OF "*VALUES*"` | fixed |
| [advisory-lock-not-taken-when-stale](bugs/advisory-lock-not-taken-when-stale.md) | pg_advisory_xact_lock returned without its lock | fixed |
| [advisory-unlock-ignored-in-read-only](bugs/advisory-unlock-ignored-in-read-only.md) | pg_advisory_unlock released nothing in a READ ONLY transaction | fixed |
| [alter-types-use-converted-values](bugs/alter-types-use-converted-values.md) | Several type changes in one ALTER TABLE stored wrong values | fixed |
| [altered-sequence-keeps-cache](bugs/altered-sequence-keeps-cache.md) | A session kept its cached sequence values after a rolled-back `ALTER SEQUENCE` | fixed |
| [archive-copy-is-unreadable-after-continuation](bugs/archive-copy-is-unreadable-after-continuation.md) | A continued copy of the archive could not be restored | fixed |
| [archive-list-ignores-period](bugs/archive-list-ignores-period.md) | `archive list --since` showed commits from before the archiver started | fixed |
| [archive-list-misreports-bulk-load](bugs/archive-list-misreports-bulk-load.md) | archive list showed the batches of a bulk load as transactions | fixed |
| [archive-list-misses-qualified-table](bugs/archive-list-misses-qualified-table.md) | `archive list --table` missed the transactions of its table | fixed |
| [archive-stalls-on-wide-row](bugs/archive-stalls-on-wide-row.md) | One wide row stopped the log archive for good | fixed |
| [autocommit-retry-loses-timeout](bugs/autocommit-retry-loses-timeout.md) | A timeout between two autocommit attempts was lost | fixed |
| [automatic-savepoint-prevents-rollback](bugs/automatic-savepoint-prevents-rollback.md) | With automatic savepoints, a lost transaction could not be ended | fixed |
| [autosave-discards-cancel](bugs/autosave-discards-cancel.md) | With pgjdbc's autosave, a cancel during the automatic SAVEPOINT was discarded | fixed |
| [autosave-discards-cancel-of-long-statement](bugs/autosave-discards-cancel-of-long-statement.md) | A cancel during an automatic SAVEPOINT misses a very long statement | open |
| [autosave-undoes-previous-statement](bugs/autosave-undoes-previous-statement.md) | With pgjdbc's autosave, a failed SAVEPOINT silently undid the previous statement | fixed |
| [backup-inherits-idle-timeout](bugs/backup-inherits-idle-timeout.md) | A default idle timeout could end a backup | fixed |
| [batch-gets-no-keep-alive](bugs/batch-gets-no-keep-alive.md) | A batch with wide parameters got no keep-alive | fixed |
| [binary-fetch-goes-through-text](bugs/binary-fetch-goes-through-text.md) | A binary FETCH converted the rows from text | fixed |
| [bind-snapshot-ignores-table-lock](bugs/bind-snapshot-ignores-table-lock.md) | The snapshot of a Bind ignored another transaction's table lock | fixed |
| [blocking-wait-keeps-lock-on-deleted-row](bugs/blocking-wait-keeps-lock-on-deleted-row.md) | A statement on a worker kept its lock on a deleted row | fixed |
| [bound-portal-resolves-names-late](bugs/bound-portal-resolves-names-late.md) | A bound portal followed a later search path, and an unnamed statement inferred its types again | fixed |
| [buffered-rows-keep-output-settings](bugs/buffered-rows-keep-output-settings.md) | Buffered rows kept the output settings of their computation | fixed |
| [bulk-load-aborts-own-transaction](bugs/bulk-load-aborts-own-transaction.md) | The new limit on the log refused bulk loads larger than --max-log-size | fixed |
| [bulk-load-blocks-switchover](bugs/bulk-load-blocks-switchover.md) | A bulk load and a switchover waited for each other | fixed |
| [cached-plans-retain-catalogs](bugs/cached-plans-retain-catalogs.md) | Cached plans retained every obsolete catalog | fixed |
| [cancel-fails-later-fetch](bugs/cancel-fails-later-fetch.md) | A cancel spared its own FETCH and failed the next | fixed |
| [cancel-fails-later-statement](bugs/cancel-fails-later-statement.md) | A completed cancel failed a later statement if a cursor was open | fixed |
| [cancel-lost-in-failover](bugs/cancel-lost-in-failover.md) | A write that was canceled in a failover ran again and committed | fixed |
| [canceled-advisory-upgrade-is-granted](bugs/canceled-advisory-upgrade-is-granted.md) | A canceled pg_advisory_lock was granted later | fixed |
| [catch-up-loses-snapshot](bugs/catch-up-loses-snapshot.md) | A snapshot that caught up during a commit could later get a needless 40001 | fixed |
| [clock-jumps-starve-fault-runs](bugs/clock-jumps-starve-fault-runs.md) | After a backward clock jump, the fault suite's nodes spun | fixed |
| [clock-step-truncates-restore](bugs/clock-step-truncates-restore.md) | A brief clock step made restore --to-time omit later commits | fixed |
| [closing-paused-portal-gets-57014](bugs/closing-paused-portal-gets-57014.md) | Closing a paused portal got 57014 without a cancel | fixed |
| [column-collation-differs-by-node](bugs/column-collation-differs-by-node.md) | A column from COLLATE "default" gave different results on different nodes | fixed |
| [comment-defeats-failover](bugs/comment-defeats-failover.md) | A comment with an asterisk turned off the wrapper's failover | fixed |
| [committed-query-gets-40001](bugs/committed-query-gets-40001.md) | The wrapper reported 40001 for a query that had committed | fixed |
| [concurrent-index-blocks-writers](bugs/concurrent-index-blocks-writers.md) | CREATE INDEX CONCURRENTLY blocked and aborted writers | fixed |
| [concurrent-index-ignores-lock-timeout](bugs/concurrent-index-ignores-lock-timeout.md) | CREATE INDEX CONCURRENTLY ignored lock_timeout and deadlocks | fixed |
| [conflict-predicate-inference](bugs/conflict-predicate-inference.md) | ON CONFLICT did not find a partial index whose predicate it implied | fixed |
| [copy-condition-reads-generated-column](bugs/copy-condition-reads-generated-column.md) | COPY with a condition on a generated column skipped every row | fixed |
| [copy-loses-bulk-path](bugs/copy-loses-bulk-path.md) | A large COPY got 54000 after a concurrent ANALYZE, or with a deferrable constraint | fixed |
| [copy-timeout-returns-wrong-rows](bugs/copy-timeout-returns-wrong-rows.md) | After a COPY timed out, each query got the previous query's rows | fixed |
| [copy-where-ignores-time-zone](bugs/copy-where-ignores-time-zone.md) | COPY ... WHERE and conflict targets ignored the time zone and search path | fixed |
| [copy-zeroes-interval-array](bugs/copy-zeroes-interval-array.md) | COPY stored zero for a bare number in an interval array | fixed |
| [correlated-volatile-cte-cached](bugs/correlated-volatile-cte-cached.md) | A volatile CTE was reused for outer rows with equal values | fixed |
| [create-table-as-parameters](bugs/create-table-as-parameters.md) | CREATE TABLE AS and SELECT INTO refused parameters | fixed |
| [currval-reveals-undurable-value](bugs/currval-reveals-undurable-value.md) | After a lost INSERT, currval returned a value that the successor issued again | fixed |
| [currval-stale-after-redraw](bugs/currval-stale-after-redraw.md) | currval returned a discarded value after a redraw | fixed |
| [currval-stale-after-replayed-merge](bugs/currval-stale-after-replayed-merge.md) | currval was stale after a MERGE inserted only in its replay | fixed |
| [cursor-hides-advisory-lock-loss](bugs/cursor-hides-advisory-lock-loss.md) | A cursor was thought to hide the loss of an advisory lock | refuted |
| [cursor-uses-settings-of-declare](bugs/cursor-uses-settings-of-declare.md) | An unread cursor used the settings of its DECLARE | fixed |
| [damaged-current-file-never-rebuilt](bugs/damaged-current-file-never-rebuilt.md) | A row store without its manifest was never quarantined | fixed |
| [damaged-log-after-reboot-forgets-voters](bugs/damaged-log-after-reboot-forgets-voters.md) | A log that was cut at startup forgot the voters that it had promoted | fixed |
| [damaged-rows-at-start-halt](bugs/damaged-rows-at-start-halt.md) | A node that met a damaged block while it started halted | fixed |
| [deep-check-breaks-every-rename](bugs/deep-check-breaks-every-rename.md) | One deep CHECK made every rename fail | fixed |
| [default-printed-as-typed](bugs/default-printed-as-typed.md) | The catalogs printed a default's constant as it was typed | fixed |
| [deferred-lock-wait-ignores-cancel](bugs/deferred-lock-wait-ignores-cancel.md) | A statement behind a deferred lock wait had no timeout, cancel or keep-alive | fixed |
| [dev-restart-command-unquoted](bugs/dev-restart-command-unquoted.md) | `quorate dev` printed a restart command without shell quoting | fixed |
| [differential-seeds-stop-without-a-difference](bugs/differential-seeds-stop-without-a-difference.md) | `DifferentialIT` stopped at seeds from 910001 and 920001 | fixed |
| [discard-all-returns-before-unlock](bugs/discard-all-returns-before-unlock.md) | DISCARD ALL returned before its advisory locks were released | fixed |
| [discarded-table-blocks-drop-type](bugs/discarded-table-blocks-drop-type.md) | A discarded temporary table blocked DROP TYPE | fixed |
| [distinct-variadic-accepted](bugs/distinct-variadic-accepted.md) | `VARIADIC` was accepted after `DISTINCT` or `ALL` | fixed |
| [do-block-ignores-own-lock-timeout](bugs/do-block-ignores-own-lock-timeout.md) | A `DO` block ignored the `lock_timeout` that it set | fixed |
| [do-block-reads-incomplete-index](bugs/do-block-reads-incomplete-index.md) | A serializable DO block read a new index without most of its entries | fixed |
| [do-handler-catches-interrupt](bugs/do-handler-catches-interrupt.md) | A `DO` handler caught a failover's lock timeout | fixed |
| [dropped-enum-makes-catalog-unreadable](bugs/dropped-enum-makes-catalog-unreadable.md) | Dropping an enum that a view named by its array type made the database unreadable | fixed |
| [dropped-enum-removes-temporary-tables](bugs/dropped-enum-removes-temporary-tables.md) | Dropping an enum removed all temporary tables of another session | fixed |
| [dropped-public-schema-survives-on-follower](bugs/dropped-public-schema-survives-on-follower.md) | A restarted node kept the dropped schema public | fixed |
| [dropped-superuser-administers-cluster](bugs/dropped-superuser-administers-cluster.md) | A dropped superuser still administered the cluster in its open transaction | fixed |
| [dumped-whole-row-cast](bugs/dumped-whole-row-cast.md) | PostgreSQL's dump of a view with a whole row did not restore | fixed |
| [duplicate-foreign-key-cascades-twice](bugs/duplicate-foreign-key-cascades-twice.md) | Two equal foreign keys cascaded an update twice | fixed |
| [early-start-uses-settings-of-bind](bugs/early-start-uses-settings-of-bind.md) | A query that started at Bind used the settings of its Bind | fixed |
| [empty-subquery-evaluates-operand](bugs/empty-subquery-evaluates-operand.md) | IN with an empty subquery evaluated its volatile operand | fixed |
| [enum-cast-index-stale-after-rename](bugs/enum-cast-index-stale-after-rename.md) | An index on a cast from text to an enum was accepted, and went stale when a label was renamed | fixed |
| [enum-keys-unreadable-after-resolved-commit](bugs/enum-keys-unreadable-after-resolved-commit.md) | The enum keys of a resolved autocommit write could not be read | fixed |
| [enum-label-internal-error](bugs/enum-label-internal-error.md) | A statement got XX000 for an enum label that was added while it waited | fixed |
| [execute-of-cursor-returns-wrong-rows](bugs/execute-of-cursor-returns-wrong-rows.md) | An Execute message for a declared cursor returned wrong rows | fixed |
| [exists-reruns-locking-limit](bugs/exists-reruns-locking-limit.md) | EXISTS over a locking LIMIT wrote the whole table | fixed |
| [exists-with-limit-keeps-changed-row](bugs/exists-with-limit-keeps-changed-row.md) | EXISTS with LIMIT 1 kept a changed row after a lock wait | fixed |
| [failed-batch-runs-twice](bugs/failed-batch-runs-twice.md) | A batch that got 40001 stayed queued, and committed twice | fixed |
| [failed-concurrent-index-blocks-row](bugs/failed-concurrent-index-blocks-row.md) | A row on which CREATE INDEX CONCURRENTLY had failed could not be corrected or deleted | fixed |
| [failed-loads-accumulate-on-disk](bugs/failed-loads-accumulate-on-disk.md) | The rows of failed bulk loads accumulated on disk | fixed |
| [failed-savepoint-commit-reports-success](bugs/failed-savepoint-commit-reports-success.md) | A driver reported a commit of a transaction that was lost at SAVEPOINT | fixed |
| [failed-savepoint-rollback-is-silent-in-django](bugs/failed-savepoint-rollback-is-silent-in-django.md) | Django's `atomic()` returned normally after a transaction was lost at ROLLBACK TO SAVEPOINT | fixed |
| [failed-savepoint-rollback-loses-commit](bugs/failed-savepoint-rollback-loses-commit.md) | A driver reported a commit of a transaction that was lost at ROLLBACK TO SAVEPOINT | fixed |
| [failover-backlog-holds-row-waiters](bugs/failover-backlog-holds-row-waiters.md) | A write in a failover's backlog waited over 3 s for a row lock | fixed |
| [failover-breaks-sequence-lock-order](bugs/failover-breaks-sequence-lock-order.md) | A failover's replay keeps sequence values that followed an inserted key or a locking view | fixed |
| [failover-timeout-is-exceeded](bugs/failover-timeout-is-exceeded.md) | The wrapper exceeded failoverTimeout | fixed |
| [fetch-portal-keeps-output-settings](bugs/fetch-portal-keeps-output-settings.md) | A partly read `FETCH` portal ignored a later `SET TimeZone` | fixed |
| [field-index-makes-catalog-unreadable](bugs/field-index-makes-catalog-unreadable.md) | Dropping the enum of a column indexed as (table).column made the database unreadable | fixed |
| [file-limit-halts-node](bugs/file-limit-halts-node.md) | Clients within the documented limits used up a node's file descriptors | fixed |
| [finished-subqueries-keep-wide-rows](bugs/finished-subqueries-keep-wide-rows.md) | A query with many subqueries over wide rows was refused on an idle node | fixed |
| [flyway-migration-conflicts-with-same-name](bugs/flyway-migration-conflicts-with-same-name.md) | A Flyway migration was applied twice after DDL on another object with the same name | fixed |
| [flyway-migration-with-grant-commits-repeatedly](bugs/flyway-migration-with-grant-commits-repeatedly.md) | A Flyway migration with `GRANT` or `ANALYZE` committed at every retry | fixed |
| [foreign-key-accepts-more-type-pairs](bugs/foreign-key-accepts-more-type-pairs.md) | Foreign keys accept pairs of types that PostgreSQL refuses | refuted |
| [foreign-key-action-runs-as-caller](bugs/foreign-key-action-runs-as-caller.md) | A foreign key action ran the child's expressions with the caller's privileges | fixed |
| [foreign-key-actions-out-of-row-order](bugs/foreign-key-actions-out-of-row-order.md) | Foreign key actions ran out of row order | fixed |
| [foreign-key-check-precedes-removal](bugs/foreign-key-check-precedes-removal.md) | A child was accepted although its own statement then removed the parent | fixed |
| [foreign-key-misses-moved-child](bugs/foreign-key-misses-moved-child.md) | A parent was deleted while a child with a new primary key referenced it | fixed |
| [foreign-key-to-a-narrower-type](bugs/foreign-key-to-a-narrower-type.md) | A foreign key to a narrower, comparable type got 42804 | fixed |
| [full-disk-gives-internal-error](bugs/full-disk-gives-internal-error.md) | A reader got an internal error when its node's disk filled | fixed |
| [full-disk-large-commit-halts](bugs/full-disk-large-commit-halts.md) | A node with a full disk halted at a large commit | fixed |
| [full-followers-count-as-healthy](bugs/full-followers-count-as-healthy.md) | Followers with full disks counted as having space | fixed |
| [full-join-update-lost](bugs/full-join-update-lost.md) | An UPDATE from a FULL JOIN skipped a row that had changed | fixed |
| [generated-column-uses-follower-time-zone](bugs/generated-column-uses-follower-time-zone.md) | A follower computed a generated column with its own time zone rules | fixed |
| [generated-scale-fails-verify](bugs/generated-scale-fails-verify.md) | verify reports a generated column after its scale is raised | refuted |
| [getter-between-transactions-gets-40001](bugs/getter-between-transactions-gets-40001.md) | A getter between transactions got 40001, and failed the next transaction | fixed |
| [getter-reports-commit-as-rolled-back](bugs/getter-reports-commit-as-rolled-back.md) | A getter threw 40001 after a resolved commit | fixed |
| [handler-hides-refused-write](bugs/handler-hides-refused-write.md) | An exception handler hid a write that a stale snapshot refused | fixed |
| [health-omits-awaited-former-members](bugs/health-omits-awaited-former-members.md) | A voter that could not stand did not name the nodes that it awaited | fixed |
| [held-cursor-tag-precedes-error](bugs/held-cursor-tag-precedes-error.md) | DECLARE WITH HOLD sent its command tag before its error | fixed |
| [held-rows-exhaust-heap](bugs/held-rows-exhaust-heap.md) | Concurrent queries that each held a wide row exhausted the heap | fixed |
| [idle-hours-delay-key-expiry](bugs/idle-hours-delay-key-expiry.md) | Hours without a write did not count toward the expiry of idempotency keys | fixed |
| [implicit-block-simulation-needs-quorum](bugs/implicit-block-simulation-needs-quorum.md) | A simulation demanded a commit from a cluster without a quorum | fixed |
| [implicit-cast-differences](bugs/implicit-cast-differences.md) | NULLIF, CASE, VARIADIC and interval input resolved types differently | fixed |
| [index-if-not-exists-skips-privilege](bugs/index-if-not-exists-skips-privilege.md) | CREATE INDEX IF NOT EXISTS skipped the privilege check of the schema | fixed |
| [infinite-range-offset](bugs/infinite-range-offset.md) | An infinite RANGE offset gave wrong frames | fixed |
| [insert-select-lastval](bugs/insert-select-lastval.md) | INSERT ... SELECT stored the wrong lastval() or currval() | fixed |
| [join-under-rollup-is-quadratic](bugs/join-under-rollup-is-quadratic.md) | A join under `ROLLUP` was said to take quadratic time | refuted |
| [ka2-restored-high-water-mark](bugs/ka2-restored-high-water-mark.md) | A high-water mark that was restored with its disk proved an old state current | fixed |
| [ka5-unknown-outcome-drops-temporary-tables](bugs/ka5-unknown-outcome-drops-temporary-tables.md) | After 08007 a session continued without its temporary tables | fixed |
| [kb1-sequence-order-behind-inserted-key](bugs/kb1-sequence-order-behind-inserted-key.md) | Sequence values ignored the order of the lock of an inserted key | fixed |
| [kb11-time-zone-data-differs](bugs/kb11-time-zone-data-differs.md) | JDKs with different time zone data disagree on an index | fixed |
| [kb12-prepared-literals](bugs/kb12-prepared-literals.md) | A prepared statement never read its literals again | fixed |
| [kb4-read-committed-reruns](bugs/kb4-read-committed-reruns.md) | READ COMMITTED reran a statement where PostgreSQL rechecks one row | fixed |
| [kc1-wide-rows-exceed-memory](bugs/kc1-wide-rows-exceed-memory.md) | Concurrent reads of wide rows took the process past its memory limit | fixed |
| [kc2-forwarded-requests](bugs/kc2-forwarded-requests.md) | Forwarded requests were not in the coordinator's budget | fixed |
| [kc3-idle-coordinator-disk-hang](bugs/kc3-idle-coordinator-disk-hang.md) | An idle coordinator whose disk hung was never replaced | fixed |
| [kc4-busy-coordinator-row-store-hang](bugs/kc4-busy-coordinator-row-store-hang.md) | A hung row store caused no failover, even while other sessions committed | fixed |
| [kc5-failover-in-overload](bugs/kc5-failover-in-overload.md) | An overloaded node's queue timed out many times too late | fixed |
| [kc6-savepoint-rollback-on-event-loop](bugs/kc6-savepoint-rollback-on-event-loop.md) | ROLLBACK TO SAVEPOINT undid any number of writes on an event loop | fixed |
| [kc7-event-loop-reads-disk](bugs/kc7-event-loop-reads-disk.md) | An event loop waited for the disk | fixed |
| [kc9-rebuild-never-converges](bugs/kc9-rebuild-never-converges.md) | A rebuild never ended if the rows changed faster than the snapshot rate | fixed |
| [ke1-two-hung-disks](bugs/ke1-two-hung-disks.md) | A batch waited over three seconds when two coordinators' disks hung in a row | fixed |
| [ke11-whole-table-write-beside-inserts](bugs/ke11-whole-table-write-beside-inserts.md) | An autocommit UPDATE or DELETE of a whole table never succeeded beside inserts | fixed |
| [ke12-ready-while-behind](bugs/ke12-ready-while-behind.md) | A node that was behind reported ready, and a removed node was not told | fixed |
| [ke15-documents-disagree](bugs/ke15-documents-disagree.md) | Pages of the manual contradicted one another | fixed |
| [ke6-queue-timeouts-add-up](bugs/ke6-queue-timeouts-add-up.md) | The timeouts of the queues added up to 3.4 s | fixed |
| [ke8-successor-resigns-on-slow-disks](bugs/ke8-successor-resigns-on-slow-disks.md) | On slow disks, a healthy successor resigned before its first commit | fixed |
| [ke9-heavy-load-causes-election](bugs/ke9-heavy-load-causes-election.md) | A load that filled the heap caused false elections | fixed |
| [key-share-refused-after-commit](bugs/key-share-refused-after-commit.md) | FOR KEY SHARE NOWAIT could fail on the lock of a committed transaction | fixed |
| [key-share-skip-locked-returns-released-row](bugs/key-share-skip-locked-returns-released-row.md) | `FOR KEY SHARE SKIP LOCKED` returns a row that was released while it waited | refuted |
| [keyless-upsert-race-gets-40001](bugs/keyless-upsert-race-gets-40001.md) | A deferred upsert on a table without a primary key got a needless 40001 | fixed |
| [kill-loses-acknowledged-row](bugs/kill-loses-acknowledged-row.md) | One SIGKILL of the coordinator lost acknowledged rows of a table without a key | fixed |
| [kl1-second-bootstrap](bugs/kl1-second-bootstrap.md) | The first node of a grown cluster could create a second cluster | fixed |
| [kl10-undurable-redraw-and-repeated-setval](bugs/kl10-undurable-redraw-and-repeated-setval.md) | A redraw had no durability barrier, and setval ran twice if its reply was lost | fixed |
| [kl13-held-cursor-ignores-cancel](bugs/kl13-held-cursor-ignores-cancel.md) | A cancel had no effect on FETCH from a WITH HOLD cursor | fixed |
| [kl13-planning-and-functions](bugs/kl13-planning-and-functions.md) | Planning and some functions ran on past statement_timeout | fixed |
| [kl14-switchover-with-advisory-locks](bugs/kl14-switchover-with-advisory-locks.md) | A switchover gives up while a session holds an advisory lock | refuted |
| [kl16-polymorphic-argument](bugs/kl16-polymorphic-argument.md) | A call with an argument of type anyarray gave an internal error | fixed |
| [kl16-termination-during-copy](bugs/kl16-termination-during-copy.md) | pg_terminate_backend during COPY sent no 57P01 | fixed |
| [kl17-archiver-dns-and-trimmer](bugs/kl17-archiver-dns-and-trimmer.md) | Three loops handled a failure for too long, or not long enough | fixed |
| [kl18-definitions-break-dumps](bugs/kl18-definitions-break-dumps.md) | Two kinds of definition broke a dump | fixed |
| [kl19-distinct-from-null](bugs/kl19-distinct-from-null.md) | `json IS DISTINCT FROM NULL` was refused | fixed |
| [kl19-on-delete-column-list](bugs/kl19-on-delete-column-list.md) | `ON DELETE SET NULL (column)` was refused | fixed |
| [kl2-old-disk-of-only-voter](bugs/kl2-old-disk-of-only-voter.md) | An old disk from the period with one voter elected itself | fixed |
| [kl4-long-reads-keep-obsolete-files](bugs/kl4-long-reads-keep-obsolete-files.md) | The daily comparison and backups kept obsolete files without limit | fixed |
| [kl6-leaks](bugs/kl6-leaks.md) | Sequences and log segments were leaked | fixed |
| [kl7-full-disk-accounting](bugs/kl7-full-disk-accounting.md) | The log could take the space that a full disk needed to recover | fixed |
| [kl8-copy-commits-at-copy-done](bugs/kl8-copy-commits-at-copy-done.md) | An extended-protocol COPY committed at CopyDone | fixed |
| [kl9-prefetched-settings-applied-early](bugs/kl9-prefetched-settings-applied-early.md) | A prefetched reply changed the session's settings before its turn | fixed |
| [kt10-tests-adapted-to-the-code](bugs/kt10-tests-adapted-to-the-code.md) | Tests were adapted to the default memory and to deferred locks | refuted |
| [kt8-resource-inputs](bugs/kt8-resource-inputs.md) | The earlier resource faults had been run again only in part | refuted |
| [label-rename-rewrites-text](bugs/label-rename-rewrites-text.md) | Renaming a label also changed equal text in a default | fixed |
| [laggard-elected-in-obsolete-configuration](bugs/laggard-elected-in-obsolete-configuration.md) | An old and an empty disk elected an intact laggard of their three-voter period | fixed |
| [laggard-of-a-later-configuration-elected](bugs/laggard-of-a-later-configuration-elected.md) | An old disk judged a candidate by its own configuration | fixed |
| [large-catalog-prevents-restart](bugs/large-catalog-prevents-restart.md) | A node could not restart once the catalog was over half of its heap | fixed |
| [large-statement-hangs-session](bugs/large-statement-hangs-session.md) | A statement of over 128 KB hung behind a deferred lock wait | fixed |
| [lastval-stale-after-sequence-reset](bugs/lastval-stale-after-sequence-reset.md) | lastval returned another sequence's value after a repeated draw | fixed |
| [late-waiter-deposes-coordinator](bugs/late-waiter-deposes-coordinator.md) | A statement that met the end of a 2 s stall deposed the coordinator at once | fixed |
| [lateral-recheck-gives-nulls](bugs/lateral-recheck-gives-nulls.md) | A recheck took a lateral row for absent if no column of its source was read | fixed |
| [like-copies-whole-row-reference](bugs/like-copies-whole-row-reference.md) | LIKE gave the wrong error for a check or index with a whole-row reference | fixed |
| [locale-digits-corrupt-password-verifier](bugs/locale-digits-corrupt-password-verifier.md) | A locale with its own digits corrupted password verifiers | fixed |
| [lock-holder-gets-coordinator-status](bugs/lock-holder-gets-coordinator-status.md) | A session with an advisory lock got the coordinator's quorate_status() | fixed |
| [lock-of-a-view](bugs/lock-of-a-view.md) | `LOCK` of a view got 42809 | fixed |
| [lock-timeout-in-savepoint-aborts-transaction](bugs/lock-timeout-in-savepoint-aborts-transaction.md) | A lock timeout within a savepoint aborted the whole transaction | fixed |
| [lock-view-exhausts-heap](bugs/lock-view-exhausts-heap.md) | Queries of quorate_locks beside a transaction with wide keys ended the coordinator | fixed |
| [locked-join-wrong-rows](bugs/locked-join-wrong-rows.md) | A locked join with ORDER BY and LIMIT returned wrong rows | fixed |
| [locking-view-takes-no-lock](bugs/locking-view-takes-no-lock.md) | A view with FOR KEY SHARE took no lock | fixed |
| [lockless-ddl-reads-not-validated](bugs/lockless-ddl-reads-not-validated.md) | DDL without the schema lock did not validate the names and views that it read | fixed |
| [log-statement-logs-nothing](bugs/log-statement-logs-nothing.md) | log_statement was accepted, and logged nothing | fixed |
| [login-with-default-role-hangs](bugs/login-with-default-role-hangs.md) | Most logins with a default role never completed | fixed |
| [long-catalog-string-stops-cluster](bugs/long-catalog-string-stops-cluster.md) | A definition with a string of over 20,000,000 characters stopped the cluster | fixed |
| [long-writer-fails-on-unrelated-ddl](bugs/long-writer-fails-on-unrelated-ddl.md) | A long writer got 40001 after writes to unrelated key ranges | fixed |
| [merge-cascade-deletes-moved-children](bugs/merge-cascade-deletes-moved-children.md) | A MERGE deleted the children of a surviving parent | fixed |
| [merge-recheck-order](bugs/merge-recheck-order.md) | MERGE gave 21000 after a lock wait where PostgreSQL wrote a row | refuted |
| [merge-reused-key-gets-21000](bugs/merge-reused-key-gets-21000.md) | MERGE got 21000 for a deleted row whose key another target had taken | fixed |
| [merge-skips-recheck-on-second-match](bugs/merge-skips-recheck-on-second-match.md) | MERGE did not recheck the second match of a changed row | fixed |
| [metrics-vanish-after-rebuild](bugs/metrics-vanish-after-rebuild.md) | The status metrics vanished after a node rebuilt its rows | fixed |
| [moved-connection-loses-currval](bugs/moved-connection-loses-currval.md) | A connection that moved to another node has no currval | refuted |
| [nesting-limit-overflows-stack](bugs/nesting-limit-overflows-stack.md) | Expressions within the nesting limit overflowed the stack | fixed |
| [new-archive-misses-running-backup](bugs/new-archive-misses-running-backup.md) | A new archive did not continue a backup that started with it | fixed |
| [new-label-rerun-changes-snapshot](bugs/new-label-rerun-changes-snapshot.md) | A new enum label gave a READ COMMITTED statement a new snapshot | fixed |
| [no-replay-after-unlisted-statement](bugs/no-replay-after-unlisted-statement.md) | Five kinds of transaction got 40001 in a failover instead of a replay | fixed |
| [non-ascii-secret-loses-characters](bugs/non-ascii-secret-loses-characters.md) | Without a UTF-8 locale, a secret lost its non-ASCII characters | fixed |
| [not-exists-rechecked-after-lock-wait](bugs/not-exists-rechecked-after-lock-wait.md) | `NOT EXISTS` was tested again after a lock wait | fixed |
| [notices-are-unbounded](bugs/notices-are-unbounded.md) | The notices of a statement were buffered without a limit | fixed |
| [old-backup-command-hides-version](bugs/old-backup-command-hides-version.md) | An older backup command labeled a newer cluster's rows as its own | fixed |
| [old-definition-blocks-unrelated-ddl](bugs/old-definition-blocks-unrelated-ddl.md) | A definition from an earlier release blocked unrelated DDL | fixed |
| [old-disk-at-other-path-ignores-mark](bugs/old-disk-at-other-path-ignores-mark.md) | An old disk at another path discarded its high-water mark | fixed |
| [old-disk-beside-empty-disk-with-mark](bugs/old-disk-beside-empty-disk-with-mark.md) | An empty disk ignored its high-water mark in an election | fixed |
| [old-disk-erases-high-water-mark](bugs/old-disk-erases-high-water-mark.md) | A start erased the high-water mark before the disk was proven | fixed |
| [old-disk-ignores-reused-node-id](bugs/old-disk-ignores-reused-node-id.md) | Old disks ignored new voters that reused the IDs of removed nodes | fixed |
| [old-disk-knows-new-voter-incarnation](bugs/old-disk-knows-new-voter-incarnation.md) | Old disks ignored new voters whose incarnations they already had | fixed |
| [old-node-gets-temporary-table](bugs/old-node-gets-temporary-table.md) | A session on a node of 0.1.0 got a temporary table that its node ignored | fixed |
| [open-transaction-fills-every-disk](bugs/open-transaction-fills-every-disk.md) | One open transaction made the log fill every disk | fixed |
| [optional-filter-recheck-skips-row](bugs/optional-filter-recheck-skips-row.md) | A recheck took a subquery under OR or NOT for a semijoin | fixed |
| [outer-join-recheck-drops-match](bugs/outer-join-recheck-drops-match.md) | A recheck took a subquery in an outer join's ON for a semijoin | fixed |
| [p521-certificate-refused](bugs/p521-certificate-refused.md) | A valid P-521 certificate was refused | fixed |
| [parallel-copy-limited-by-memory](bugs/parallel-copy-limited-by-memory.md) | Three large COPYs into empty tables at once got 53200 | fixed |
| [parser-accepts-three-invalid-forms](bugs/parser-accepts-three-invalid-forms.md) | The parser accepted three forms that PostgreSQL's grammar refuses | fixed |
| [password-normalization-blocks-all-ddl](bugs/password-normalization-blocks-all-ddl.md) | A long password held the schema lock and could not be canceled | fixed |
| [password-redaction-after-truncation](bugs/password-redaction-after-truncation.md) | Constants were shown if the word "password" came after the 1,024th character | fixed |
| [paused-node-answers-a-request](bugs/paused-node-answers-a-request.md) | A node that a test had paused still answered a request | fixed |
| [paused-node-cancel-gives-internal-error](bugs/paused-node-cancel-gives-internal-error.md) | `pg_cancel_backend` gave XX000 on a node that was paused | fixed |
| [paused-portal-hides-advisory-lock-loss](bugs/paused-portal-hides-advisory-lock-loss.md) | A session lost the advisory lock of an open portal with no 57P01 | fixed |
| [paused-portal-hides-lost-transaction](bugs/paused-portal-hides-lost-transaction.md) | After a paused portal, a driver reported a commit of a lost transaction | fixed |
| [paused-portal-limit](bugs/paused-portal-limit.md) | A portal beyond 512 paused ones gets 53000 | refuted |
| [paused-portal-locks-extra-row](bugs/paused-portal-locks-extra-row.md) | A paused portal locked one row more than it returned | fixed |
| [paused-portal-prevents-replay](bugs/paused-portal-prevents-replay.md) | A one-row query of nextval with a row limit prevented a replay | fixed |
| [paused-portals-exhaust-workers](bugs/paused-portals-exhaust-workers.md) | Idle paused portals took all of the coordinator's workers | fixed |
| [permanent-default-names-temporary-sequence](bugs/permanent-default-names-temporary-sequence.md) | A permanent definition could name a temporary relation | fixed |
| [pg-dump-fails-on-large-bytea](bugs/pg-dump-fails-on-large-bytea.md) | One large bytea value made pg_dump fail | fixed |
| [pipeline-checks-deferred-constraint-early](bugs/pipeline-checks-deferred-constraint-early.md) | A pipeline's first statement checked deferred constraints at once | fixed |
| [pipeline-reuses-statement-timestamp](bugs/pipeline-reuses-statement-timestamp.md) | Prefetched statements shared one statement_timestamp() | fixed |
| [pool-leaks-schema](bugs/pool-leaks-schema.md) | A pool without autocommit lent the previous borrower's schema | fixed |
| [pool-reset-fails-after-commit](bugs/pool-reset-fails-after-commit.md) | A pool's close threw an error of class 08 just after a commit | fixed |
| [pool-schema-reset-fails-after-commit](bugs/pool-schema-reset-fails-after-commit.md) | A pool's reset of a schema that was never committed threw 08001 after a commit | fixed |
| [pooled-close-fails-after-commit](bugs/pooled-close-fails-after-commit.md) | A pool's close threw 08003 after a successful commit | fixed |
| [portal-reads-values-in-later-time-zone](bugs/portal-reads-values-in-later-time-zone.md) | A portal read its time values in the time zone of its Execute | fixed |
| [power-loss-waits-for-rebooted-former-member](bugs/power-loss-waits-for-rebooted-former-member.md) | After a power loss, four voters waited for a member that had rebooted before its removal | fixed |
| [prefetched-pipeline-loses-cancel](bugs/prefetched-pipeline-loses-cancel.md) | A cancel of a forwarded pipeline was discarded | fixed |
| [prepared-enum-literal-misses-acknowledged-ddl](bugs/prepared-enum-literal-misses-acknowledged-ddl.md) | A prepared statement kept an enum label after an acknowledged migration | fixed |
| [prepared-literal-uses-later-time-zone](bugs/prepared-literal-uses-later-time-zone.md) | A statement prepared beside unrelated DDL read its time literal in a later time zone | fixed |
| [prepared-result-change-follows-bind](bugs/prepared-result-change-follows-bind.md) | After ADD COLUMN, postgres.js got 0A000 from every run of a prepared query | fixed |
| [prepared-statement-follows-temporary-table](bugs/prepared-statement-follows-temporary-table.md) | A prepared statement uses a later temporary table of the same name | refuted |
| [prepared-statement-swaps-columns](bugs/prepared-statement-swaps-columns.md) | A prepared SELECT * returned values under each other's names | fixed |
| [prepared-time-literal-misses-acknowledged-ddl](bugs/prepared-time-literal-misses-acknowledged-ddl.md) | A prepared statement's time literal kept its value just after an acknowledged migration | fixed |
| [privilege-list-ends-node](bugs/privilege-list-ends-node.md) | A long privilege list ended the node | fixed |
| [privilege-rules-differ](bugs/privilege-rules-differ.md) | Seven privilege rules differed from PostgreSQL | fixed |
| [promises-narrowed-in-the-manual](bugs/promises-narrowed-in-the-manual.md) | The manual promised less than before, in places that the known issues omitted | fixed |
| [prune-accepts-backup-of-other-history](bugs/prune-accepts-backup-of-other-history.md) | verify and prune accepted a backup of another history | fixed |
| [pruned-commit-retains-wide-rows](bugs/pruned-commit-retains-wide-rows.md) | An UPDATE of the documented size got 53200 after a large commit of wide rows | fixed |
| [query-succeeds-after-advisory-lock-loss](bugs/query-succeeds-after-advisory-lock-loss.md) | A query succeeded in a session that had lost its advisory lock | fixed |
| [query-timeout-blocks-failover](bugs/query-timeout-blocks-failover.md) | A query timeout kept the wrapper on a paused node for 11 s | fixed |
| [queued-ddl-causes-false-deadlock](bugs/queued-ddl-causes-false-deadlock.md) | A DDL statement that only waited made a writer fail with 40P01 | fixed |
| [read-after-lock-wait-misses-commit](bugs/read-after-lock-wait-misses-commit.md) | A read after a lock wait missed the previous holder's commit | fixed |
| [read-all-data-advances-sequences](bugs/read-all-data-advances-sequences.md) | A member of pg_read_all_data could advance every sequence | fixed |
| [read-only-do-block-cannot-lock](bugs/read-only-do-block-cannot-lock.md) | A DO block could take no advisory lock in a READ ONLY transaction | fixed |
| [read-only-lock-misses-holder-commit](bugs/read-only-lock-misses-holder-commit.md) | A READ ONLY transaction missed the commit of its lock's previous holder | fixed |
| [read-only-lock-table-after-query](bugs/read-only-lock-table-after-query.md) | LOCK TABLE got 25006 after a query in a READ ONLY transaction | fixed |
| [read-only-lock-table-fails-in-failover](bugs/read-only-lock-table-fails-in-failover.md) | The manual omitted a READ ONLY transaction's 40001 for a table lock | fixed |
| [read-only-sequence-reader-fails-in-failover](bugs/read-only-sequence-reader-fails-in-failover.md) | A READ ONLY transaction without a lock or an ID failed in a failover | fixed |
| [read-only-transaction-has-id](bugs/read-only-transaction-has-id.md) | A READ ONLY transaction was thought to have an ID that it had not asked for | refuted |
| [read-only-unlock-keeps-lock](bugs/read-only-unlock-keeps-lock.md) | An unlock on a replica returned false and kept the lock | fixed |
| [readded-member-unreachable-for-laggard](bugs/readded-member-unreachable-for-laggard.md) | A laggard never reached a member that had moved while it was down | fixed |
| [reader-fails-after-hand-over](bugs/reader-fails-after-hand-over.md) | A transaction that only read got 40001 in a failover after a long query | fixed |
| [reader-fails-at-lost-commit](bugs/reader-fails-at-lost-commit.md) | A transaction that only read got 40001 at COMMIT | fixed |
| [reader-fails-at-second-advisory-lock](bugs/reader-fails-at-second-advisory-lock.md) | A reader got 40001 at its second advisory lock | fixed |
| [reader-of-sequence-fails-when-stale](bugs/reader-of-sequence-fails-when-stale.md) | A transaction that only read got 40001 for a sequence's last_value | fixed |
| [rebuild-discards-files-after-source-restart](bugs/rebuild-discards-files-after-source-restart.md) | A slow rebuild discarded its files when its source restarted | fixed |
| [rebuild-restarts-after-log-trim](bugs/rebuild-restarts-after-log-trim.md) | The coordinator trimmed the log that a rebuilt node was about to read | fixed |
| [rebuilding-node-elects-itself](bugs/rebuilding-node-elects-itself.md) | A node with a replaced disk elected itself in a configuration from the cluster's past | fixed |
| [rebuilding-node-halts-cluster](bugs/rebuilding-node-halts-cluster.md) | A rebuilding node took over alone, and halted every intact node | fixed |
| [recheck-skipped-on-second-match](bugs/recheck-skipped-on-second-match.md) | The second match of a changed row was not rechecked | fixed |
| [recover-as-root-breaks-node](bugs/recover-as-root-breaks-node.md) | recover, run by root, left a directory that the node could not open | fixed |
| [recover-claims-no-change](bugs/recover-claims-no-change.md) | recover said that nothing was changed after it cut a log | fixed |
| [recursive-reference-rules](bugs/recursive-reference-rules.md) | Recursive queries did not follow PostgreSQL's rules for a self-reference | fixed |
| [removed-member-keeps-temporary-tables](bugs/removed-member-keeps-temporary-tables.md) | A removed member's temporary tables were never freed | fixed |
| [recorded-load-got-3b001](bugs/recorded-load-got-3b001.md) | One transaction of a recorded load got 3B001 | not reproduced |
| [refused-admission-at-savepoint](bugs/refused-admission-at-savepoint.md) | A failed admission at a savepoint was thought to lose earlier statements | refuted |
| [refused-savepoint-preparation-is-silent](bugs/refused-savepoint-preparation-is-silent.md) | A refused Parse or Bind of a savepoint command was not reported at COMMIT | fixed |
| [rename-breaks-temporary-expressions](bugs/rename-breaks-temporary-expressions.md) | Another session's rename changed the meaning of a temporary table's expression | fixed |
| [rename-breaks-whole-row-expression](bugs/rename-breaks-whole-row-expression.md) | A rename broke a table whose CHECK or index used its whole row | fixed |
| [rename-takes-no-table-lock](bugs/rename-takes-no-table-lock.md) | ALTER TABLE ... RENAME TO took no table lock, so a rename-and-copy migration lost commits | fixed |
| [repeated-empty-group](bugs/repeated-empty-group.md) | A repeated empty group captured NULL | fixed |
| [repeated-restore-reuses-transaction-ids](bugs/repeated-restore-reuses-transaction-ids.md) | A repeated restore with one cluster ID reused transaction IDs | fixed |
| [repeated-restore-splices-archive](bugs/repeated-restore-splices-archive.md) | The archiver joined the histories of two restores with one cluster ID | fixed |
| [replace-is-not-repeatable](bugs/replace-is-not-repeatable.md) | member replace failed when it was repeated after its end | fixed |
| [replay-keeps-value-after-setval](bugs/replay-keeps-value-after-setval.md) | A replay stored a value that setval had rewound under a table lock | fixed |
| [replay-reuses-undurable-row-id](bugs/replay-reuses-undurable-row-id.md) | A replay used a row ID that no durable commit had reserved | fixed |
| [rerun-keeps-sequence-value-without-lock](bugs/rerun-keeps-sequence-value-without-lock.md) | A statement that moved to a worker kept sequence values whose lock it had released | fixed |
| [restart-skips-daily-comparison](bugs/restart-skips-daily-comparison.md) | A restart of the coordinator discarded the daily comparison | fixed |
| [restarted-portal-fails-after-rollback-to](bugs/restarted-portal-fails-after-rollback-to.md) | A portal that ran again within a savepoint failed after ROLLBACK TO | fixed |
| [restarted-portal-role-and-search-path](bugs/restarted-portal-role-and-search-path.md) | A bound query got 42501 after SET ROLE, and showed another search path | fixed |
| [restore-prints-stack-trace](bugs/restore-prints-stack-trace.md) | restore printed a stack trace on a full disk | fixed |
| [restore-understates-format-version](bugs/restore-understates-format-version.md) | A restore marked the data of cluster version 3 as version 2 | fixed |
| [result-buffer-error-is-retryable](bugs/result-buffer-error-is-retryable.md) | The wrapper turned the maxResultBuffer error into 40001 | fixed |
| [retry-loops-fail-on-overload](bugs/retry-loops-fail-on-overload.md) | The documented retry loops gave up on 53000 | fixed |
| [retry-loops-give-up-in-failover](bugs/retry-loops-give-up-in-failover.md) | The documented retry loops gave up on a failover's refusal | fixed |
| [returning-whole-row-without-select](bugs/returning-whole-row-without-select.md) | A role without SELECT read a table through a whole-row reference | fixed |
| [revoked-role-keeps-writing](bugs/revoked-role-keeps-writing.md) | A dropped role's open transaction could go on writing a table that it had written | fixed |
| [rewind-reverses-ids](bugs/rewind-reverses-ids.md) | A concurrent setval reversed a transaction's serial IDs | fixed |
| [rolled-back-alter-sequence-moves-sequence](bugs/rolled-back-alter-sequence-moves-sequence.md) | A rolled-back `ALTER SEQUENCE` moved the stored sequence | fixed |
| [rollup-nulls-parameter](bugs/rollup-nulls-parameter.md) | A parameter that was a ROLLUP key became NULL in other outputs | fixed |
| [rollup-of-aliased-columns](bugs/rollup-of-aliased-columns.md) | ROLLUP treated two names of one column as one key | fixed |
| [row-limit-discards-set-config](bugs/row-limit-discards-set-config.md) | set_config under a row limit reported success and set nothing | fixed |
| [row-limit-ignored-through-view](bugs/row-limit-ignored-through-view.md) | A portal ran past its row limit if a view had the side effects | fixed |
| [row-null-test-evaluates-all-fields](bugs/row-null-test-evaluates-all-fields.md) | `ROW(...) IS NULL` ran the volatile calls of every field | fixed |
| [row-subquery-runs-per-column](bugs/row-subquery-runs-per-column.md) | A volatile row subquery ran once for each column | fixed |
| [scans-load-wide-rows-of-other-tables](bugs/scans-load-wide-rows-of-other-tables.md) | Scans of narrow tables loaded the wide rows of others, past `--memory` | fixed |
| [schema-create-privilege-not-checked](bugs/schema-create-privilege-not-checked.md) | New indexes and sequences of a table did not need CREATE on its schema | fixed |
| [schema-lock-holder-queues](bugs/schema-lock-holder-queues.md) | The holder of the schema lock queued behind other long statements | fixed |
| [schema-set-in-lost-transaction-leaks](bugs/schema-set-in-lost-transaction-leaks.md) | A `setSchema` that met its node's failure survived the rollback | fixed |
| [sequence-drawn-before-row-lock](bugs/sequence-drawn-before-row-lock.md) | Sequence values ignored the order of a row lock if the row's bytes were unchanged | fixed |
| [set-config-lock-timeout-ignored](bugs/set-config-lock-timeout-ignored.md) | A query ignored its own `set_config('lock_timeout', ...)` | fixed |
| [set-schema-loses-concurrent-row](bugs/set-schema-loses-concurrent-row.md) | SET SCHEMA, OWNER TO and the row security actions blocked no writer | fixed |
| [settled-commit-erases-currval](bugs/settled-commit-erases-currval.md) | A lost reply to COMMIT erased all of the session's sequence values | fixed |
| [short-parameter-refused](bugs/short-parameter-refused.md) | Small requests got 53200 while large transactions filled the budget | fixed |
| [skip-locked-keeps-lock-of-deleted-row](bugs/skip-locked-keeps-lock-of-deleted-row.md) | SKIP LOCKED and NOWAIT kept the lock of a deleted row's key | fixed |
| [skip-locked-omits-moved-row](bugs/skip-locked-omits-moved-row.md) | SKIP LOCKED omitted a row whose key had changed | fixed |
| [slow-takeover-holds-writes-and-logins](bugs/slow-takeover-holds-writes-and-logins.md) | Writes and logins were held while a node applied the log after a failover | fixed |
| [small-type-resolution-differences](bugs/small-type-resolution-differences.md) | Five narrow forms gave other values than PostgreSQL | fixed |
| [sorted-values-view-does-not-restore](bugs/sorted-values-view-does-not-restore.md) | PostgreSQL's dump of a sorted VALUES view did not restore | fixed |
| [sorted-view-reversed](bugs/sorted-view-reversed.md) | A correlated subquery got the rows of a sorted view in reverse order | fixed |
| [spilled-joins-raise-resident-size](bugs/spilled-joins-raise-resident-size.md) | Spilled hash joins took a node's resident size past `--memory` | fixed |
| [spilled-record-arrays](bugs/spilled-record-arrays.md) | A spill changed the fields of records | fixed |
| [stale-prefetched-reply-loses-insert](bugs/stale-prefetched-reply-loses-insert.md) | An INSERT was acknowledged with the leftover reply of a failed pipeline | fixed |
| [stalled-commit-looks-like-clock-step](bugs/stalled-commit-looks-like-clock-step.md) | A commit that stalled for 100 ms looked like a step of the clock | fixed |
| [stalled-follower-keeps-row-locks](bugs/stalled-follower-keeps-row-locks.md) | A follower with a stalled disk kept its row locks | fixed |
| [stopped-portal-fails-under-backpressure](bugs/stopped-portal-fails-under-backpressure.md) | Closing a portal that had written got 57014 under log backpressure | fixed |
| [stored-setval-runs-twice](bugs/stored-setval-runs-twice.md) | A setval in a view or a default ran twice after a lost reply | fixed |
| [streamed-locking-read-two-snapshots](bugs/streamed-locking-read-two-snapshots.md) | A streamed locking query might send rows of two snapshots | refuted |
| [swapping-voids-high-water-mark](bugs/swapping-voids-high-water-mark.md) | Swapping could void the high-water mark | fixed |
| [switchover-blocked-by-own-transaction](bugs/switchover-blocked-by-own-transaction.md) | quorate_switchover() waited for its own transaction | fixed |
| [switchover-fails-savepoint-transaction](bugs/switchover-fails-savepoint-transaction.md) | A switchover failed a transaction whose first command was SAVEPOINT | fixed |
| [temporary-claim-misses-awaited-rename](bugs/temporary-claim-misses-awaited-rename.md) | Temporary DDL kept names that it had resolved before an awaited rename | fixed |
| [temporary-default-lost-after-upgrade](bugs/temporary-default-lost-after-upgrade.md) | A temporary table from a rolling upgrade lost its default when the sequence was renamed | fixed |
| [temporary-default-outlives-sequence](bugs/temporary-default-outlives-sequence.md) | A temporary table's default failed after another session dropped its sequence | fixed |
| [temporary-enum-table-fails-on-unrelated-ddl](bugs/temporary-enum-table-fails-on-unrelated-ddl.md) | A large temporary table with an enum got 40001 beside unrelated DDL | fixed |
| [temporary-index-fails-on-unrelated-ddl](bugs/temporary-index-fails-on-unrelated-ddl.md) | DDL on a temporary table got 40001 after any unrelated schema change | fixed |
| [temporary-rename-conflicts-with-any-ddl](bugs/temporary-rename-conflicts-with-any-ddl.md) | Renaming a temporary table got 40001 beside unrelated DDL | fixed |
| [temporary-storage-survives-restart](bugs/temporary-storage-survives-restart.md) | A killed node's temporary tables stayed once its clients had reconnected | fixed |
| [temporary-table-retains-catalogs](bugs/temporary-table-retains-catalogs.md) | One temporary table made a node retain every obsolete catalog | fixed |
| [time-input-with-offset](bugs/time-input-with-offset.md) | A time without colons was refused before a negative offset | fixed |
| [time-zone-record-breaks-version-3-nodes](bugs/time-zone-record-breaks-version-3-nodes.md) | The time zone record made the catalog unreadable for 9f169e00 | fixed |
| [tombstone-scan-deposes-coordinators](bugs/tombstone-scan-deposes-coordinators.md) | A slow scan of tombstones looked like a hung disk, and deposed three coordinators | fixed |
| [transaction-deferrable-shows-off](bugs/transaction-deferrable-shows-off.md) | `transaction_deferrable` always showed `off` | fixed |
| [transaction-limit-below-documented](bugs/transaction-limit-below-documented.md) | A transaction of the size that the docs promised got 54000 | fixed |
| [trim-overtakes-queued-cut](bugs/trim-overtakes-queued-cut.md) | A trim overtook a cut that waited for a stalled log | fixed |
| [truncate-and-reload-bypasses-ingestion](bugs/truncate-and-reload-bypasses-ingestion.md) | A large commit with a range deletion was copied twice into native memory | fixed |
| [trusted-node-without-data](bugs/trusted-node-without-data.md) | A single node that had lost its rows suggested trusting its empty disk | fixed |
| [type-change-omits-some-casts](bugs/type-change-omits-some-casts.md) | ALTER COLUMN TYPE still omitted some implicit casts | fixed |
| [type-change-reinterprets-literal](bugs/type-change-reinterprets-literal.md) | ALTER COLUMN TYPE changed the meaning of a stored expression | fixed |
| [type-change-with-deferred-constraints](bugs/type-change-with-deferred-constraints.md) | ALTER COLUMN TYPE kept a constraint's mode, and got 55006 needlessly | fixed |
| [unchanged-alter-sequence-keeps-draws](bugs/unchanged-alter-sequence-keeps-draws.md) | A rollback kept the draws after an `ALTER SEQUENCE` that changed no value | fixed |
| [uncommitted-restart-repeats-values](bugs/uncommitted-restart-repeats-values.md) | Values drawn after an uncommitted `ALTER SEQUENCE ... RESTART` can repeat after a failover | refuted |
| [undo-procedure-rewinds-sequence](bugs/undo-procedure-rewinds-sequence.md) | The documented undo procedure set the live sequences back | fixed |
| [undo-skips-qualified-table](bugs/undo-skips-qualified-table.md) | The documented undo command copied no row of a table outside public | fixed |
| [unknown-outcome-never-resolves](bugs/unknown-outcome-never-resolves.md) | The ID of an 08007 stayed "in progress" until the next election | fixed |
| [unknown-time-zone-hangs-write](bugs/unknown-time-zone-hangs-write.md) | A write hung if the coordinator's JDK lacked its session's time zone | fixed |
| [unlock-reruns-without-advisory-lock](bugs/unlock-reruns-without-advisory-lock.md) | A statement that had released an advisory lock ran again without it | fixed |
| [unprivileged-role-holds-schema-lock](bugs/unprivileged-role-holds-schema-lock.md) | A role without privileges blocked all DDL with BEGIN; ANALYZE | fixed |
| [unreadable-io-counters-hide-hung-read](bugs/unreadable-io-counters-hide-hung-read.md) | Without I/O counters, a hung read went unnoticed | fixed |
| [upgrade-ignores-replication-role](bugs/upgrade-ignores-replication-role.md) | A coordinator of 0.1.0 ignored session_replication_role | fixed |
| [upgrade-leaves-violated-check](bugs/upgrade-leaves-violated-check.md) | After an upgrade, rows violated a check that was marked valid | fixed |
| [upgrade-refuses-set-constraints](bugs/upgrade-refuses-set-constraints.md) | Under a coordinator of 0.1.0, a write after SET CONSTRAINTS got 0A000 | fixed |
| [upgrade-stores-newer-overload](bugs/upgrade-stores-newer-overload.md) | DDL in a mixed cluster stored operators that older members cannot bind | fixed |
| [upgrade-stores-recursive-except-view](bugs/upgrade-stores-recursive-except-view.md) | A rolling upgrade stored views that older members cannot bind | fixed |
| [upgrade-stores-unreadable-definition](bugs/upgrade-stores-unreadable-definition.md) | DDL in a mixed cluster stored expressions that 0.1.0 cannot bind | fixed |
| [upgrade-temp-table-deletes-permanent](bugs/upgrade-temp-table-deletes-permanent.md) | A coordinator of 0.1.0 deleted a permanent table in place of a temporary one | fixed |
| [upgraded-whole-row-index-goes-stale](bugs/upgraded-whole-row-index-goes-stale.md) | ADD COLUMN corrupted a whole-row index that d28f5e9 had stored | fixed |
| [verify-fails-check-of-float-text](bugs/verify-fails-check-of-float-text.md) | quorate verify failed a table with a check on the text of a float | fixed |
| [verify-hangs-in-mixed-cluster](bugs/verify-hangs-in-mixed-cluster.md) | verify never ended in a rolling upgrade from cluster version 2 | fixed |
| [verify-hangs-on-partitioned-member](bugs/verify-hangs-on-partitioned-member.md) | verify never ended while a member was cut off from the coordinator | fixed |
| [verify-inherits-statement-timeout](bugs/verify-inherits-statement-timeout.md) | A default statement_timeout canceled verify | fixed |
| [verify-skips-indexes-with-exit-0](bugs/verify-skips-indexes-with-exit-0.md) | verify passed without comparing any index | fixed |
| [view-expansion-ends-node](bugs/view-expansion-ends-node.md) | A short query that named a large view many times ended its node | fixed |
| [view-lock-checks-base-table](bugs/view-lock-checks-base-table.md) | Locking through a view checked the caller's privilege on the table | fixed |
| [volatile-calls-merged](bugs/volatile-calls-merged.md) | Equal volatile calls shared one value | fixed |
| [warm-up-fails-on-starved-host](bugs/warm-up-fails-on-starved-host.md) | The warm-up failed on a host that was short of CPU | fixed |
| [wide-copy-ends-node](bugs/wide-copy-ends-node.md) | One COPY field of 120 MiB ended the node | fixed |
| [wide-row-write-never-ends](bugs/wide-row-write-never-ends.md) | A write of one wide row and an index entry could run forever and fill the log | fixed |
| [wide-table-insert-ends-two-nodes](bugs/wide-table-insert-ends-two-nodes.md) | A multi-row INSERT into a wide table ended two nodes | fixed |
| [widening-fails-open-transactions](bugs/widening-fails-open-transactions.md) | Raising a column's limit gave 40001 to open transactions that had selected it | fixed |
| [widening-skips-check](bugs/widening-skips-check.md) | Widening an integer did not validate a check that depends on its width | fixed |
| [window-arguments-run-for-every-row](bugs/window-arguments-run-for-every-row.md) | The arguments of window calls ran for rows that did not use them | fixed |
| [with-query-in-set-corrupts-indexes](bugs/with-query-in-set-corrupts-indexes.md) | A data-modifying WITH query in SET corrupted indexes | fixed |
| [wrapper-autocommit-fails-after-add-column](bugs/wrapper-autocommit-fails-after-add-column.md) | An autocommit write through the wrapper got 0A000 after ADD COLUMN | fixed |
| [wrapper-autocommit-ignores-query-timeout](bugs/wrapper-autocommit-ignores-query-timeout.md) | An autocommit write through the wrapper ignored its query timeout | fixed |
| [wrapper-autocommit-not-retried](bugs/wrapper-autocommit-not-retried.md) | An autocommit write through the wrapper got 40001 on a healthy cluster | fixed |
| [wrapper-batch-commit-error-type](bugs/wrapper-batch-commit-error-type.md) | A batch that failed at its commit threw no `BatchUpdateException` | fixed |
| [wrapper-commit-drains-cursor](bugs/wrapper-commit-drains-cursor.md) | The wrapper's commit computed every unread row | fixed |
| [wrapper-ignores-read-only-mode](bugs/wrapper-ignores-read-only-mode.md) | The wrapper did not follow `readOnlyMode` in autocommit | fixed |
| [wrapper-metadata-stays-on-failed-node](bugs/wrapper-metadata-stays-on-failed-node.md) | `DatabaseMetaData` did not follow its connection to another node | fixed |
| [wrapper-notification-wait-resets-socket](bugs/wrapper-notification-wait-resets-socket.md) | `getNotifications` with a timeout ended a healthy session | fixed |
| [wrapper-retries-consumed-reader](bugs/wrapper-retries-consumed-reader.md) | The wrapper retried a write with a consumed Reader | fixed |
| [wrapper-whole-table-update-never-succeeds](bugs/wrapper-whole-table-update-never-succeeds.md) | Through the wrapper, an autocommit UPDATE of a whole table never succeeded beside inserts | fixed |
| [write-after-lock-wait-misses-commit](bugs/write-after-lock-wait-misses-commit.md) | Another session's read after a write's lock wait missed the previous holder's commit | fixed |
| [write-after-long-reads-times-out](bugs/write-after-long-reads-times-out.md) | A short write timed out because it repeated earlier long queries | fixed |
| [write-with-obsolete-schema](bugs/write-with-obsolete-schema.md) | A statement repeated from a savepoint after 40001 wrote with an obsolete schema | fixed |
