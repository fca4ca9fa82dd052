# Stored results change with the cluster version, not with the release

- Area: Operations and security
- Decision: A node gives version 3's results until version 4 is raised, and only c8213dc3 can upgrade one node at a time
- Measured: One rolling upgrade of five nodes at 414 writes a second lost nothing, with a longest write outage of 156 ms

## Problem

Four wrong results could not be corrected, because indexes, generated columns and views of version 3 had stored them:
`NULL = ANY` of nested empty arrays, a `timetz` in a skipped hour, a view's `USING` column and `VALUES ... FOR UPDATE`.
Earlier upgrades changed results with the release, so the nodes of a mixed cluster computed different index entries. Three
known issues came from hiding those indexes from the older nodes.

## When a result changes

| Option | Result |
|---|---|
| With the release, and hide the indexes while the cluster is mixed | The [earlier design](stale-indexes.md). An old node trusts an index for a moment after a takeover, and queries lose their indexes for the whole upgrade |
| With the catalog's version (chosen) | All nodes agree at each snapshot. It costs one branch on `usesVersion3Results` for each corrected result |

The raise then races with other work:

| Race | Rule |
|---|---|
| An open transaction wrote an old entry, and commits after the repair's snapshot | The repair first waits for the table's writers. Marking the table as altered would give 40001 to every serializable one, and miss READ COMMITTED |
| A repair for version 3 ends after the raise to 4 | It records nothing unless the version is the one at its start |
| The term's scan for unindexed rows used the old results | Scans are kept by version |
| No repair sees a temporary index | The raise stores the next storage ID, and a lower one is untrusted. A temporary table's generated values stay as they are |

## Views

Rewriting every view with `USING` would have preserved the wrong value, 2 for 2.00. So only a view that version 4 refuses is
rewritten: its references name the left input, with the cast, and `VALUES` loses its locking clause. Casting in a subquery
around the left input was rejected, since it changes the type of qualified references and hides the primary key from `GROUP BY`.

## Function OIDs

| Option for a new function | Result |
|---|---|
| The next line of a table | Every addition edits the end of one file |
| A hash below 16,384 | 100 functions in 6,000 free OIDs collide with a probability of 56% |
| A 24-bit hash from 0x3F000000 (chosen) | 0.03%, and a collision fails every test. The 1,092 overloads of version 3 keep their numbers |

The first guess was that each older store could be translated with its release's table. That holds for version 2, whose 1,090 OIDs
all have a translation. But version 1 covers two releases that agree on only their first 162 OIDs, and a store does not say which one
wrote it. Preferring the release in which the name has no overloads would usually be right, and silently wrong otherwise. So such a
value gets 4,000,000,000 added, and prints as a number.

The translation is not idempotent, so it rewrites each table in the transaction of the raise. The first attempt freed the storage of the
indexes that it meant to keep; `FunctionOidMigrationTest` found that.

## Older releases

A node announces at least version 3 in its hello, so d28f5e9 reports that it must be upgraded, and 0.1.0 an unknown format. Every
connected peer therefore supports version 3, and a coordinator raises older data to it without waiting for a member that is down.
Waiting would have made one dead node an outage, since no session starts below version 3.

## Measurement

`scripts/upgrade-test` ran once from c8213dc3, with five nodes and the clients on 4 cores: 49,730 writes, none failed or lost. Its p99 of 4.4 s
is a backlog from the first 24 s, before any upgraded node was ready. A second client wrote, through all nodes, a table whose generated column and unique partial
index change at version 4. All 562 acknowledged rows had the new value afterwards, and `quorate verify` passed.

A second run, without that client, had 40,160 writes, none failed or lost, a p99 of 414 ms and a longest write outage of 164 ms.
