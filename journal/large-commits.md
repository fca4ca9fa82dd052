# A failover just after a large commit

- Area: Replication and failover
- Decision: A large transaction is sorted as its events arrive
- Measured: Outage after a commit of 11 million rows: from 33-42 s to 0.13-0.71

## Problem

A replica buffered a transaction's events, and decoded, sorted and cached them at its commit record. A successor
serves only after every earlier commit, so the three-second promise had an exception, estimated at a second for
each million keys. The default memory of a 125 GB machine admits about 11 million narrow rows in one transaction.
With those in random key order, the commit record cost 26 to 28 s of CPU, and writes stopped for 33 and 42 s.

**Except under "On a quiet host", every figure here is from 14 cores with a load average of 50 to 120 from other work.** Wall times are therefore
several times too long, and CPU times include a cold compiler.

## Options

| Option | Verdict |
|---|---|
| Limit a transaction to a million keys | Not built. It refuses what 0.1.0 accepted, and ten such commits at once have the same effect |
| Serve before the apply ends | Not built. Any statement on the written tables has to wait all the same |
| Write uncommitted rows to RocksDB, or to files that it ingests | Not built. It changes the disk format or the recovery |
| **Sort the writes as their events arrive, and adopt the runs at the commit** | Chosen. No format changes |

## Design

Sorting was one of four costs that grew with a transaction.

1. **Sorting.** When all undecided transactions together hold 32 MiB of unsorted changes, counting 128 bytes for
   each, the largest is *staged*: sorted into runs of the [write buffer](write-buffer.md)'s kind. A limit for each
   transaction would miss many medium ones. Runs merge only up to 32 MiB, so no step grows with the transaction.
2. **The row cache** was updated key by key. Beyond 192 MiB of staged changes, by the same count, a commit instead
   invalidates its tables, with one word for each.
3. **The drain** into RocksDB takes seconds, and the applier used to stop once the next 32 MiB had arrived. Now
   buffers queue behind a staged one, and transactions of over 32 MiB wait for that queue on the coordinator.
4. **The backlog.** A statement logs its writes in one burst, and 88 MiB could wait for the applier: 4 million narrow
   keys. Large transactions now wait while a majority has 16 MiB unapplied.

## Results

CPU time of the applier's thread in ms, for one transaction of 13-byte keys in random order. The builds alternated
three times, each in a new JVM.

| Keys, value size | Commit record before | Commit record now | Earlier events now | Longest of those |
|---|---|---|---|---|
| 11,000,000, 16 B | 25,893-28,424 | 345-373 | 6,925-8,021 | 320-373 |
| 1,400,000, 1,000 B | 7,018-7,462 | 100-121 | 2,689-2,944 | 161-193 |
| 1,250,000, 16 B | 2,880-3,346 | 835-975 | 895-1,187 | 240-321 |
| 170,000, 1,000 B | 978-1,049 | 454-490 | 541-629 | 148-184 |

The last two rows are just under the limit of change 2, so they show staging alone, and are now the worst cases.
Changes 3 and 4 come from reading the code, and were not timed by themselves.

`benchmarks/replicas.sh commit 11000000` kills the coordinator of five nodes just after the commit:

| Writers | Outage before | Outage now |
|---|---|---|
| 1 | 42.1, 33.2 s | 0.71, 0.37, 0.13 s |
| 32, on an open session | 0.90, 2.32 s | 0.87, 1.12, **4.89**, 0.72, 1.22, 0.76 s |
| 32, on a new connection | 0.44 s | **3.22, 3.37** s |

With 32 writers, no gain is shown. On new connections, the successor served 0.1 and 0.3 s after it stood, but a login
also waits for its own node's applier. In the one run that was traced, that node was the slowest, 22 MiB behind. The
benchmark now uses an open session. The run of 4.89 s was not traced. Three more runs of the new build and one of the
old were void, because the load alone caused elections or lost the coordinator. In one of the three, the appliers took
10 µs of wall time for each key, and a takeover 4.4 s. The backlog is bounded in bytes, so its time still depends on the
CPU that a majority gets. A smaller window would shorten it, but needs followers to report their progress more often.

### On a quiet host

On 32 cores with under 0.5% steal, one writer gave an outage of 0.31 s, and 32 writers 1.45, 2.70 and 0.46 s. The guess
was that the applier waited for a drain. Stack samples showed it busy instead, last of all in the row cache: as the
transactions ended, the remaining ones fell under the limit of change 2, and added their cache updates to a full backlog.
The cache is now bypassed until no buffer is staged. Three runs then gave 0.46, 2.01 and 0.26 s. The two series did not
alternate and their ranges overlap, so the gain is not established, and the margin to three seconds is still thin.

## What went wrong

- **Every staged commit invalidated its tables at first.** That left the cache cold after the ledger's load, and would
  let a batch job of 300,000 rows slow the short transactions on its tables. Hence the limit in change 2.
- **The first version kept the payloads** for a rollback to a savepoint. The ledger's own load of 1,004,000 accounts
  already exceeded the transaction limit at `--memory 1200m`, since [three copies of a row were counted](bulk-writes.md).
  The pages now hold the writes in log order, and a rollback rebuilds one run from them. A key of 14 bytes with a value
  of 16 takes 278 bytes of heap under G1 and 383 under ZGC, and counts as 319. The limit is 45% of the heap again.
- **The last commit stayed in memory.** Consecutive statements near that limit, at `--memory 2g`, caused 5 and 4 full
  collections of up to 508 ms. The first guess was the undrained runs, but waiting for them during the statement left 3
  and 2. A pruned commit kept its rows for as long as it was a snapshot's position, and pruning started only at the
  next event. It now releases them, and an empty commit retries the pruning. Three runs then had no full collection.

## What is left

A transaction of under 1,800 keys is never staged, since it would leave a page mostly empty. Thousands of those that
commit at the same moment are applied key by key. That was not measured.
