# What each correctness fix costs the ledger

- Area: Testing and reviews
- Decision: Each correctness fix is measured by coverage and by CPU samples on its lines
- Measured: 1.2% of the server's CPU in all, and at most 0.5% for one

## Problem

After c58b583, about 45 commits fixed wrong answers, lost writes and security holes. The only figure for their cost was one run, 12% under
c58b583, of a build that also had the replay record and the memory budget. That could not say whether any fix was worth cutting.

## Method

| Option | Verdict |
|---|---|
| Time each commit against its parent | Not done. Runs of one build differ by 25% with the host's steal, and the largest fix turned out to cost 0.5% |
| Time the fixes together, on the last commit before local execution | Done. It bounds their sum, waits included |
| Line coverage of the ledger | Done. It shows which fixes the ledger never executes |
| CPU samples, assigned to commits by `git blame` of each frame's line | Done. It resolves 0.01%, but does not see waits |

Coverage is JaCoCo's, from all five nodes at fd82837, for 30 s in the middle of `ledger.sh run`, so it excludes logins and loading. The
ledger plans its batch once a second, so lines of the planner count as executed.

The profiles are three of async-profiler, on fd82837 with the changes of [longest-waits](longest-waits.md), each 25 s of all five nodes at 4 ms, with 18,000 to 27,000 samples. They had 128 spread clients in a closed
loop, 100,000 shipments and eight busy, shared cores, which committed only 1,400 to 2,100 writes a second. A write took 2.1 ms of server CPU there, and
1.05 ms on the machine below, so at full speed a share may be up to twice as large. A sample counts for a fix if any of its frames is on a line that
the fix wrote. Eighteen lines only pass on a call that was made before, such as `findForUpdate`; they count only as the innermost frame. Rewritten lines
count as new, so each figure is an upper bound. A line that a later commit replaced counts for that commit.

## Results

| Fix | Commits | Lines executed, of those that remain | Share of server CPU in three profiles, % |
|---|---|---|---|
| A rerun keeps no side effects | 1e5a50d, b534bf0, ec534d4 | 71 of 349 | 0.46, 0.40, 0.47 |
| READ COMMITTED's recheck, lock queues and foreign keys | a554e62, 266586a, 3f31636, 6f73c71, ca35905, 737c941 | 118 of 425 | 0.19, 0.19, 0.20 |
| Literals, grouping keys and stored expressions | 65cd5df, e4afbc0, 4ddf78e | 75 of 769 | 0.16, 0.26, 0.17 |
| Wrong results of replay that the routing simulator found | 2ede14a, aa952cd, dccaf4e, 5834c63, c4dd53b | 22 of 73 | 0.13, 0.12, 0.09 |
| [Replies that reveal an undurable commit](undurable-commits.md) | 792c2a6, 8590c36 | 81 of 99 | 0.06, 0.03, 0.05 |
| [Reads of the catalog](catalog-reads.md) | 97efd8e, cbf0dbb | 35 of 165 | 0.04, 0.06, 0.04 |
| [`SKIP LOCKED`](skip-locked.md) | 2be6f2a, 23d9023, c1bd4c9 | 42 of 191 | 0.06, 0.03, 0.03 |
| [The cluster version](cluster-version.md) | 58112b7, 68830be, bdf3b78 | 6 of 222 | 0.04, 0.02, 0.03 |
| No keep-alives from a stalled node | 0822a13 | 13 of 16 | 0.01, 0.01, 0.01 |
| [No keep-alives from an isolated node](longest-waits.md) | After fd82837 | Not recorded | 0.06, 0.07, 0.07, before the cut below |
| [Catalog loads across a schema change](catalog-load-race.md) | fd82837 and later | 0 of 4 | 0.02, 0.00, 0.01 |
| Sequence caches for each session | 61c391a | 11 of 37 | 0.01, 0.01, 0.00 |
| [Stale indexes](stale-indexes.md) | 48429d0, 2182311 | 17 of 635 | One sample |
| Cancellation, login and role identity | 81a032c | 10 of 84 | One sample |
| `REVOKE`, row security and idempotency keys by role | 4a7e936 | 5 of 120 | One sample |
| Set-returning functions | adef328, e971dbc | 23 of 91 | One sample |
| Overloads and collations | 422292a, e31e0b8, 3a75013 | 28 of 502 | One sample |
| [A successor's probation](stalled-successor.md) | 3c13221 | 21 of 37 | No sample |
| The JDBC wrapper's state | 8e22ba8 | 0 of 139: the server does not load it | |
| SASLprep, SCRAM in operator commands, file modes | 8c91987, d76088f, 648bec1, 12bd398 | 0 of 69 | |
| Format templates and regular expressions | 380ab9f, 876f0ea, bac0def, a46d335 | 0 of 1,068 | |
| Migration of time literals; views and grants in dumps | a9a08f7, 77b4474, 97b86ae, 0030517 | 0 of 171 | |
| **All** | | | **1.22, 1.19, 1.14** |

Throughput was timed on a virtual machine of 32 cores that ran nothing else, with 384 spread clients in a closed loop and 200,000 shipments. The builds alternated, each on a fresh
cluster, and 14 s were measured after at least 20 s of warm-up, as twice the moves. The ledger's invariants held after each run.

| Build | Writes a second | Server CPU for a write, µs | Steal, % |
|---|---|---|---|
| c58b583 | 15,656, 17,643, 19,687 | 1,213, 1,134, 1,060 | 9.0, 4.9, 0.5 |
| 3f31636: the first commit of each fix in the top eight rows, except those of replay | 18,226, 17,123, 20,123 | 1,112, 1,125, 1,038 | 2.1, 7.3, 0.5 |

The fixes cost nothing that these runs can resolve. The wrong guess was that they explained the 12%: that was one run's noise, or the
later work, which was not timed again here.

Holding a reply could cost a wait instead of CPU, so it was also timed by itself, with local execution and `HOT_PERCENT=100`. Steal spoiled two of the
runs without it, and only the last pair is comparable.

| `UpdateDependencies.record` | Writes a second | Server CPU for a write, µs | Steal, % |
|---|---|---|---|
| Removed | 16,588, 5,570, 30,778 | 916, 1,528, 666 | 20.4, 42.0, 0.3 |
| Present | 27,125, 27,098, 31,748 | 716, 726, 653 | 3.4, 3.3, 0.2 |

## What was cut

The check for isolation ran for each message, through a stream, as did the watchdog's other counts of voters. They now use a loop; that was not
profiled again. Half of the reruns' share is the indirect call through the lambda that restores the checkpoint. The statement needs one such call
anyway, so it stays.

## From 8459effd to 1d907683

These fixes cost no throughput that three alternating runs can resolve. Each had a fresh cluster on a quiet 32-core virtual machine, and the invariants held.

| Build | Writes a second | p99, ms | Steal, % |
|---|---|---|---|
| 8459effd | 25,616, 30,054, 31,470 | 27.3, 22.7, 21.0 | 1.3, 0.1, 0.0 |
| 1d907683 | 28,996, 30,388, 31,421 | 23.6, 21.5, 21.1 | 0.1, 0.0, 0.0 |

```sh
SYSTEMS=quorate NODE_CORES=4 THREADS=6 SHIPMENTS=300000 WARMUP=35 QUORATE_RUNS='hosts=followers,clients=384' benchmarks/compare.sh 1 15
```

Each build was also profiled once, for 25 s on a busy host, with 64 pgjdbc clients on one follower at 720 writes a second.

| Event loops | CPU samples, 8459effd | 1d907683 | KB allocated for a write, 8459effd | 1d907683 |
|---|---|---|---|---|
| Follower | 14,364 | 14,964 | 33.0 | 33.8 |
| Coordinator | 4,403 | 4,453 | 14.3 | 14.6 |

The largest costs that only the newer profile has are `WriterExclusion`, which looks up a setting for each statement, and `PendingOperands`, at 0.6% of the follower's loop each. Neither was cut.

## With the limits on logins and open transactions

66a7b32f committed 29,181, 28,437 and 30,484 writes a second, alternately with 28,666, 30,328 and 31,450 of 8459effd. [Performance](../docs/performance.md#ledger-throughput) has the table, with PostgreSQL and 7c5c2f1.
The median is 3.8% lower, inside the older build's own range, and was not traced. So the [savings of packets](write-packets.md) show no gain with pgbench on one host.
