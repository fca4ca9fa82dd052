# Loads and index builds

- Area: Storage
- Decision: Parse and sort on helper threads, compress the log, and ingest groups of write buffers
- Measured: See [the figures](../docs/performance.md)

## Problem

After [the first round](bulk-writes.md), a load or an index build still took three times as long as PostgreSQL's.
One thread parsed, encoded and sorted every row, each row went uncompressed to five logs, and on each replica one thread put it into a memtable
that another flushed into a file that overlapped every table.

## Copies of a busy table

Commit order is log order, so `CREATE TABLE AS` failed whenever a source row changed before its commit.

| Option | Result |
|---|---|
| Lock the sources after four failed attempts | Correct, but stops their writers for the whole statement. Chosen for an `INSERT ... SELECT` of under 1.5 s |
| Serialize the statement at its snapshot | Sound only if no one reads its target before the commit, and replicas read without locks. Chosen for new storage, which only the catalog reveals |
| Apply the sources' changes to the result under a short lock | Not built: it needs incremental evaluation of any query |

The first version validated the waived reads only when a later statement started. By then their history was pruned, so every such block failed.
They are now validated at each move of the snapshot, and a change only sets a flag.
