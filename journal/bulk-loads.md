# Loads and index builds

- Area: Storage
- Decision: Parse and sort on helper threads, compress the log, and ingest groups of write buffers
- Measured: 110 million shipments load in 650 s on one node with four cores; index builds still take twice as long as PostgreSQL's

## Problem

After [the first round](bulk-writes.md), a load or an index build still took three times as long as PostgreSQL's.
One thread parsed, encoded and sorted every row, each row went uncompressed to five logs, and on each replica one thread put it into a memtable
that another flushed into a file that overlapped every table.

## Loads

The changes were not timed one by one. The shares are of a profile of the thread concerned.

| Change | Removes |
|---|---|
| A large log payload is one LZ4 block | Most bytes of five logs, for 9% of the statement's thread |
| Groups of write buffers are ingested as files, with Zstandard once the store has outgrown its base level | The memtable and its flush |
| Helpers parse and encode the lines of a `COPY`, and compute and sort index entries in blocks | Parsing and sorting from the statement's thread |
| `INSERT ... SELECT` into a new or truncated table is a bulk load | Row locks and versions: over half of the statement's thread, and the `cleanup` thread |
| Other threads encode the batches, and sort the entries of a load | 20% and 9% of the statement's thread |
| A transaction with schema edits logs its small writes late | A `TRUNCATE` before a load no longer holds all of the load's log |

| Ledger load | Machine | Time |
|---|---|---|
| 25 million shipments, in eight streams of 50,000-row transactions | Five nodes, 32 cores | 209 s |
| The same, with one bulk `INSERT` for each table, all at once | The same | Stopped at 115 s, when only the shipments were unfinished. It wrote 58 GB |
| 110 million, all tables at once | One node, four cores | Stopped after 300 s, with about a quarter of the shipments and all events, and waiting for compaction |
| 110 million, one table at a time | The same | 650 s, with almost no compaction |

**Wrong guess:** ordered rows were expected to reach the last level without a compaction. That holds only for the table with the highest ID. A flushed memtable spans all
tables, its compaction sends the files that are ingested meanwhile to level 0, and its output has a file from the end of one table to the start of the next, which every later row of the first overlaps.
Ending compaction files at each table turned those rewrites into moves, and took the compaction of 8 million shipments to 12 s of CPU, against 25 s for 6 million without it.
It was not kept, since each of thousands of tables would have a file in every level.

## Dropped tables

Three dropped tables still had all their 844 MiB after two minutes: a range tombstone moves down only with other writes. `RangeReclaimer` now compacts a range of over 64 MiB.
**That fails on an idle node**, although its unit test passes: the node's current snapshot also holds RocksDB's snapshot from before the deletion, until the next commit, so all 8 GB were rewritten and nothing was freed.
It should wait until `rocksdb.oldest-snapshot-sequence` has passed the deletion. A compaction reads every dropped key. Deleting the covered files would not, but can lose the tombstone itself, or rows that a snapshot needs. A restart forgets the ranges, which then wait for ordinary compactions.

## Remaining bottlenecks

[The next round](load-pipeline.md) removed the serial merge, the copies into the row cache, and the compaction of concurrent loads.

## Copies of a busy table

Commit order is log order, so `CREATE TABLE AS` failed whenever a source row changed before its commit.

| Option | Result |
|---|---|
| Lock the sources after four failed attempts | Correct, but stops their writers for the whole statement. Chosen for an `INSERT ... SELECT` of under 1.5 s |
| Serialize the statement at its snapshot | Sound only if no one reads its target before the commit, and replicas read without locks. Chosen for new storage, which only the catalog reveals. That was wrong: the absence of a name is a read too, so [only temporary tables keep it](builds-beside-writers.md) |
| Apply the sources' changes to the result under a short lock | Not built: it needs incremental evaluation of any query |

The first version validated the waived reads only when a later statement started. By then their history was pruned, so every such block failed.
They are now validated at each move of the snapshot, and a change only sets a flag.

### A long INSERT ... SELECT

It still needs `READ COMMITTED`. Commits 56d31439 and abf7e114 serialized it at its snapshot too (`FencedInsert`), and were reverted. That design needs a target that nobody uses between the snapshot and the commit. Otherwise a reader could see a later change of the source, but not the rows.

| Question | Options | Choice |
|---|---|---|
| How do replicas learn of it? | A field of the table's record; a list in the applier, which an abort would clear; a key | A key, which a side transaction commits with a new schema version. Each node caches all such keys by that version, so a statement pays one comparison |
| Who removes it after an abort? | A cleanup task; nobody | Nobody. It names its transaction, whose outcome every replica has. The next fence deletes it |
| Who waits? | The target's users, for the whole statement; the statement | The statement fails once anyone waits, or a default could stop the ledger for minutes. Its attempts alternate, so a busy target keeps the optimistic ones |
| When are the reads waived? | At the end; after the query | After the query, whose rows are buffered. A locked read moves the snapshot once its history is pruned |

The side transaction also marks the table as altered. Without that, a transaction could read the target before the fence and write the source after the snapshot.
A foreign key's check, a trigger or a policy would read other tables at a later snapshot, so such targets are excluded.

**Why it was removed.** It gave no wrong answer to 60 combinations of readers and routes, but it failed transactions that only read, which an earlier release promises never happens.
A `READ ONLY` transaction can neither lock nor move its snapshot, so in 56d31439 it got 40001 at any live fence: `pg_dump` failed for as long as the statement ran. With abf7e114, such a
reader made the statement yield instead. One that first uses the target after the commit still failed: its snapshot can have later changes of the source, and cannot get the rows.
To prevent that, every snapshot would have to stop the statement, which then never ends beside a workload. An error for the one long statement, which `READ COMMITTED` avoids, is the smaller cost.

**What could keep both,** and was not built: the target changes only by the statement until its commit, so the right rows for such a reader are those at the commit. Each node would retain that snapshot
while older ones are open, and read the target's keys from it. On five nodes with four kills of the coordinator, 56d31439 committed 27 of 28 statements, and none of 562 reads contradicted a serial order.
