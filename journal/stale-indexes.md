# Indexes whose functions changed

- Area: Operations and security
- Decision: After an upgrade, expression indexes are compared and repaired in place
- Measured: 50,000 stale entries among 500,000 rows repaired in 33 s

## Problem

`regexp_replace(name, '[\W]', '', 'g')` drops the ü of Müller in 0.1.0 and keeps it afterwards. After an upgrade, a
unique index on it missed the row, accepted a duplicate, and passed `quorate verify`, because all replicas had the
same wrong entries. Nothing records which release wrote an entry, and later builds had already opened such data.

So every expression index and partial index from [cluster version](cluster-version.md) 1 is treated as stale. A list
of changed functions would spare `lower(email)`, but it would be as incomplete as the knowledge that let this fault through.

## Repair

| Option | Result |
|---|---|
| `REINDEX` at the raise | Holds the schema lock and blocks the table's writers for the whole build. One duplicate fails it and leaves the stale index |
| Build a second index concurrently, then swap | Locks and rewrites every row's entry, though almost every index is in fact right |
| Compare, then repair the differences in place (chosen) | A correct index costs two scans and no write. Each difference is one short transaction |

The comparison sums a hash of each expected entry and of each stored one, so it needs no lookups and no memory.
`quorate verify` uses the same code. Only an index that differs gets the two passes with lookups: stale entries are
deleted first, so that whatever then holds a unique key is a real duplicate.

## Before the repair

Queries ignore the index. Uniqueness is harder, since a missing entry proves nothing.

| Option | Result |
|---|---|
| Trust the entries, report duplicates later | Accepts a write that must fail |
| Refuse or delay writes | An outage of the table for as long as the cluster is mixed |
| Scan once, and remember the rows without entries | Unbounded memory if a function changed for most rows |
| Scan the table for each written key (chosen) | Always right, and slow. So an upgraded coordinator compares the index at once, and an index that agrees needs no scans for the rest of that term |

The result cannot outlive the term, because an old release may coordinate the next one.

## Old nodes under a new coordinator

An old follower reads the index with its own functions. The first plan was to mark all such indexes invalid when a
new coordinator takes over, since old nodes understand that flag. It was dropped on reading the code: `ON CONFLICT`
accepts no invalid index, so every upsert on `lower(email)` would have failed on old nodes during each upgrade.
Now only an index that is found to differ is marked. What remains: an index that agreed can get a row for which the
releases differ, and an old follower then misses that row until it is upgraded. Upgrading the coordinator last avoids it.

## Duplicates

No row is deleted. Leaving the index as a failed concurrent build would enforce too little: delete the duplicate
that holds the entry, and the other has none, so a third is accepted. Keeping the table scan would make one duplicate
slow down all writes for good. Instead each further duplicate gets an entry whose key ends in its locator, and
writers check the key's prefix. The index's state is stored by storage ID, so `REINDEX`, `TRUNCATE` and rewrites
clear it with no code of their own.

## Generated columns

PostgreSQL leaves them alone in an upgrade. But a unique generated column with a lookup by the same expression is the
same fault as the index, and a dump and restore recomputes the values anyway. They are recomputed, and a row that would
violate a constraint is kept and reported.

## Preventing the next one

`ImmutableResultsTest` calls every immutable function, operator and cast on sample arguments and compares a checksum
for each with a fixture. It enumerates the registry, so a new function fails it until it is pinned. It finds only the
changes that its samples reach. Its first catch was a rewrite of the regular expression engine, which changed 26 checksums.

## Trials

Single runs on a host with a load average over 100 on 32 cores, so the times are upper bounds. Clients on every node
looked rows up by the expression, inserted duplicates and upserted new keys.

| Trial | Result |
|---|---|
| Five nodes of 0.1.0, 100,000 rows, a tenth of them stale. Rolling upgrade under the ledger, with a new coordinator and three old followers | 593 lookups right, 552 duplicates refused, none wrong or accepted. The slowest pair of writes, with their table scans, took 3.6 s |
| Three nodes, 500,000 rows, 50,000 stale entries, one duplicate. Coordinator killed during the repair | Done 33 s after the raise, with the duplicate named. 98 lookups right, 101 duplicates refused. The slowest pair of writes took 7.0 s |

## Cost

A trusted index adds one null check to each entry that is written, and one catalog lookup when it is planned.

## One scan in each term

A scan for each written key made a statement of 100 rows scan 100 times. The option rejected above for its memory is now
used with a bound: one scan lists the rows that lack their entry, up to 16 MiB, and puts the keys of the rest in a 16 MiB
Bloom filter. Only a key that hits the filter scans the table. The list stays complete because such rows only become fewer
during a term. The migration starts the scan, so that statement timeouts cannot prevent it from finishing; a writer that
comes first does it instead, and the others wait. In one embedded run with 500,000 rows, 50,000 of them stale, the
first write took 2.1 s and the next five 0.6 to 2.1 ms. What remains is the wait for that one scan after each change of coordinator, until the repair ends.
