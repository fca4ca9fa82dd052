# The round of bug fixes after 8459effd

- Area: Testing and reviews
- Decision: Each bug was fixed by its kind, and independent testers tried the fixes; the search is not exhausted
- Measured: 437 bugs were recorded, of which 411 are fixed and 26 open

## Counts

These are the files that were added to bugs/ after 8459effd. A file can cover several scripts of one cause, and one whose fix is partial counts
as open or fixed by its `Status`. A severity is that of the finder's script, or else model-labelled from the file's title. Regressions of the
round's own fixes are included. [Known issues](../docs/known-issues.md) has more entries: older bugs, the remainders of fixed ones, and gaps in the tests.

| Severity | Found | Fixed | Open | The open ones |
|---|---|---|---|---|
| Loss | 66 | 64 | 2 | [kl2-restored-machine-resumes-old-deployment](bugs/kl2-restored-machine-resumes-old-deployment.md), [reverse-replication-changes-euc-jp-text](bugs/reverse-replication-changes-euc-jp-text.md) |
| Security | 29 | 29 | 0 |  |
| A node or the cluster stops | 21 | 21 | 0 |  |
| Wrong answer | 157 | 146 | 11 | [char-high-byte-order](bugs/char-high-byte-order.md), [definition-keeps-operand-domain](bugs/definition-keeps-operand-domain.md), [deposed-coordinator-returns-stale-existence](bugs/deposed-coordinator-returns-stale-existence.md), [migrate-omits-character-classification](bugs/migrate-omits-character-classification.md), [migrate-stores-operator-date-order](bugs/migrate-stores-operator-date-order.md), [moved-row-reruns-read-committed](bugs/moved-row-reruns-read-committed.md), [raise-misses-temporary-table](bugs/raise-misses-temporary-table.md), [rare-alias-constants-change-meaning](bugs/rare-alias-constants-change-meaning.md), [skipped-domain-check-stores-rows](bugs/skipped-domain-check-stores-rows.md), [subquery-outputs-change-call-count](bugs/subquery-outputs-change-call-count.md), [union-of-constants-keeps-its-row](bugs/union-of-constants-keeps-its-row.md) |
| Hang | 19 | 17 | 2 | [killed-node-reset-lost](bugs/killed-node-reset-lost.md), [three-voters-wait-for-learner](bugs/three-voters-wait-for-learner.md) |
| Delay | 26 | 24 | 2 | [kt3-throughput-falls-past-capacity](bugs/kt3-throughput-falls-past-capacity.md), [restarted-node-is-slow-under-load](bugs/restarted-node-is-slow-under-load.md) |
| Other | 119 | 110 | 9 | [bulk-load-reports-duplicate-late](bugs/bulk-load-reports-duplicate-late.md), [cursor-lookup-gets-no-row](bugs/cursor-lookup-gets-no-row.md), [duplicate-does-not-wait-for-row-writer](bugs/duplicate-does-not-wait-for-row-writer.md), [forwarded-listen-gets-older-notifications](bugs/forwarded-listen-gets-older-notifications.md), [procedure-without-commit-gets-unknown-outcome](bugs/procedure-without-commit-gets-unknown-outcome.md), [replaced-values-forbid-replay](bugs/replaced-values-forbid-replay.md), [routine-differences](bugs/routine-differences.md), [security-definer-of-reader-cannot-lock](bugs/security-definer-of-reader-cannot-lock.md), [window-probe-misreads-rising-load](bugs/window-probe-misreads-rising-load.md) |
| All | 437 | 411 | 26 | |

## The last checks

The host was overloaded unless a row says otherwise, with load averages of 50 to 140 on 32 cores.

| Check | Commit | Result |
|---|---|---|
| The testers' 348 scripts | d4a40d1d | 339 passed, but that of [KL2](bugs/kl2-restored-machine-resumes-old-deployment.md) only because a wait expired; that bug is open. Four more passed when run alone at 9493d21d: three had failed or had no verdict under load, and one had lacked `nft`. Four wait for [cluster version 4 exactly](cluster-version-5.md), and pass with `>= 4`. One [can no longer set up its fault](bugs/failover-in-commit-loses-trigger-state.md) |
| A tester's record of 874,436 transactions under 84 faults | b8e48f4f | No loss, and no partial, stale or non-serializable read. Four requests took over 3 s, at most 4.16. READ COMMITTED got 40001 for a row that had [moved to another partition](bugs/moved-row-reruns-read-committed.md), which was then undone |
| The same checker, run by the author of that change: 40,747 transactions under 9 faults, on 16 quiet cores | 79477107 | No violation |
| The replication simulator: 20,000 fresh seeds in each of 7 modes | The protocol has not changed since | No violation |
| The routing simulator | a3b25103 | [One violation](bugs/undone-writer-releases-lock-early.md) in about 2,000 seeds. After its fix, 788 seeds passed, and three [logged an error](bugs/cursor-lookup-gets-no-row.md). The goal was 5,000 |
| `scripts/mutation-test` | 7ff2df00 for replication, a3b25103 for the server | 70 of 70 detected |
| `scripts/upgrade-test` from 8459effd, with a load of 270 s | 7ff2df00 | 112,392 acknowledged commits, none lost. A first run failed because its load of 200 s ended before the upgrade |
| `scripts/test` on two shared cores | 7ff2df00 | Stopped after 50 of 62 classes of integration tests. Seven unit tests failed because simulated clusters filled the heap, which d4a40d1d fixes. `ImplicitBlockFaultsIT` got a 40001 before its first fault, and `JobQueuesIT` one in pg-boss's maintenance during its failover; neither was changed |

The ledger, alternately on a quiet host with four cores for each node, in writes a second (p99 in ms; steal):

| Round | 7ff2df00 | b8e48f4f | 7ff2df00, READ COMMITTED | b8e48f4f, READ COMMITTED |
|---|---|---|---|---|
| 1 | 26,679 (26.2; 1.0%) | 29,325 (22.9; 0.1%) | 19,395 (126; 2.0%) | 21,353 (108; 0%) |
| 2 | 30,851 (21.5; 0%) | 30,340 (21.8; 0%) | 23,092 (95; 0%) | 22,187 (111; 0%) |
| 3 | 28,613 (23.5; 0.5%) | 29,148 (22.6; 0.1%) | 19,431 (145; 1.1%) | 21,995 (91; 0%) |

Steal favored the newer build, so these neither show nor exclude a loss of about 5%. The command is that of [the ledger](../docs/performance.md), with
a second run of `isolation=read-committed`.

## Not tested

- 200 failovers of `scripts/fault-test` at full load, and `scripts/resource-test` with seeds 1 to 3, on a quiet machine.
- Any commit after [the second full-size run](full-size-2.md) on separate machines.
- By an independent tester: the fixes after b8e48f4f.
- In the last record: the JDBC wrapper, backups, upgrades, disaster recovery, full disks and clock steps. CI's fault tests cover some of them.
- PgBouncer through a failover; damaged spill and sort files; nodes of 8 GB or more under a tester's faults; sources of `quorate migrate` before PostgreSQL 15.
