# A catalog that was loaded across a schema change

- Area: Catalog and schema changes
- Decision: A load compares the stamp before it decodes, and the cache evicts by recency
- Measured: Loads on a coordinator fell from 1,685 in four faults to none

## Problem

In 171 failovers, one `READ ONLY` reader got 42P01 for a table that other clients drop and create in one transaction. Its history was not kept.
Commit fd82837 closed a race that gives this error, but the race looked too rare to be the cause, and a read-only snapshot never moves.

## Cause

It takes four things, and the fault suite's clients supply all of them.

1. The coordinator misses a catalog that it wrote itself. The cache was Caffeine's, with 16 entries, and its policy admits a new entry only if that is used more
   often than the one that it would evict. Under about ten schema changes a second, it kept obsolete catalogs and rejected new ones.
2. A batch writer with an old snapshot therefore walks the change log back to a cached catalog, and reads each changed object. That took over
   256 scans in 23 loads of one run.
3. A writer whose view lags catches up at each 1,024th operation, so a long load is likely to include one. The objects after that are read
   in a later state, in which the table of the earlier state is gone, and its replacement is not among the changes.
4. The result was cached under the earlier stamp. A reader that was still at that schema version, in the last of its eleven queries, used it.
   Later catalogs replace the table again, which is why there was only one error.

A temporary counter in `CatalogStore` showed it on real processes:

| Run of the fault suite | Loads by writers on a coordinator | Crossed a schema change | Lacked the table |
|---|---|---|---|
| 4 faults, at `--cores 5` | 1,685 | 1 | 1 |
| 10 faults, at `--cores 6` | Not recorded | 5 | 4 |
| 15 faults, at `--cores 6`, with least-recently-used eviction | 0 | 0 | 0 |

So the defective catalog was made about once in three faults, and only the reader was rare. No load by a read-only or local transaction lacked the table.
That run's history is lost, so this remains an inference, but no other path was found. Ruled out by reading only: the row store's `EmptyRanges`, its
iterators across a drain, the order of a stamp's writes within a commit, and the reuse of OIDs.

## Fixes

`CatalogCatchUpTest` puts the catch-up at each of 24 positions in a load, with a real coordinator, for two schema changes.

| Build | Table missing | Wrong version of the table | XX000 |
|---|---|---|---|
| Before fd82837 | 5 | 1 | 9 |
| fd82837: compare the stamp after the load | 0 | 0 | 9 |
| Compare it after reading and before decoding | 0 | 0 | 0 |

The XX000 is a sibling that fd82837 left: a table from before the change, whose enum type was read after it, does not decode.

The cache now evicts the least recently used of 64 catalogs, which share all but their changes. Holding the snapshot still during a load was the
other option. It was not built, because a frozen view must advance.

A statement keeps plans for only one schema version, so transactions at two versions replan in turn. Planning was 6% of the nodes' CPU in the fault
suite, and looking up or loading catalogs 4% before the new eviction. Keeping more plans would multiply the plan cache after each migration, so it was not built.
