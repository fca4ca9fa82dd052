# The catalog and schema changes

- Area: Catalog and schema changes
- Decision: The catalog is keys in the row store, held in persistent maps
- Measured: Creating 1,000 tables from 14.6 s to 3.6-7.9

## Problem

DDL must be transactional, replicated and atomic across a failover. Every statement needs the catalog,
at a cost of nanoseconds. And a transaction lives in memory, while an index may cover 110 million rows.

All figures are from a shared 32-core machine with a load average of 20 to 40 unless stated, and from
single runs unless a range is given. PostgreSQL is version 15 on one node with `fsync` off.

## The catalog is keys in the same store

Each schema, table, view, sequence, enum and role is one key with a versioned JSON value. Rollback,
savepoints, replication and takeover then need no code of their own. In memory it is one immutable
`Catalog`, found by comparing the transaction's schema version with that of the last lookup.

A schema version does not exist until its transaction commits, so each change also stores a random
stamp. The editor caches its result under that stamp, and the coordinator never decodes its own change.

**Wrong guess: rebuilding the lookup tables on each edit is cheap enough.** A `CREATE TABLE` with four
constraints makes about eight edits, and a follower decoded every object after every change. 1,000 such
tables took 14.6 s on one node, against 2.5 s on PostgreSQL. Now the tables are persistent maps
(PCollections), and a reload decodes only the values that differ from the last one decoded. On three
nodes, the same script took 7.7, 7.9 and 3.6 s as the machine's load varied. In the last run the mean time
for each hundred tables went from 4.1 to 3.2 ms, beside 1.8 ms for a one-row insert, so it no longer
grows. The two changes were not timed separately. A reload still scans every catalog key.

## Expressions are stored as text

A stored syntax tree would make some fifty record types part of the disk format. Text costs a parse for
each plan, and must keep its meaning:

- Types and sequences are named for a fixed search path, and renames rewrite the text.
- A view records the OID and the column names of each relation that it reads. Its query is bound against
  those, so `SELECT *` does not gain columns and renames need no rewrite. The price is that
  `pg_get_viewdef` shows old names.
- Dependencies are derived at `DROP` instead of stored, so they cannot go stale.

## Builds larger than a transaction

| Option | Result |
|---|---|
| Write the index in the statement's transaction | Bounded by a quarter of the heap. Used below 2 MiB |
| Make a late primary key a secondary index | Not built: it writes as many keys, and every later lookup takes two reads |
| Commit batches under a new storage ID that no catalog names yet | Chosen |

The first batch writes a pending record that the statement's transaction deletes. Builds hold the schema
lock, so whoever takes that lock next may free any storage that is still pending. No outcome query or
background task is needed.

**Failure.** The first version passed its tests at 40,000 rows and failed with 40001 at 500,000. The
statement's own batches had pushed its snapshot out of the history that validation needs. It now
advances after each batch, and a transaction that has only named tables needs no history.

| 500,000 rows, five nodes, ms | Look up each unique key, wait for each commit | Sort first, do not wait | PostgreSQL |
|---|---|---|---|
| `ADD PRIMARY KEY` | 2,908-3,130 | 1,537-2,010 | 144-200 |
| `CREATE UNIQUE INDEX` | 3,401-3,451 | 1,805-2,057 | 284-333 |
| `CREATE INDEX` | 1,128-1,724 | 1,387-1,559 | 203-264 |
| `CREATE INDEX CONCURRENTLY` (no sort) | 3,034-3,719 | 2,016-2,265 | 369-385 |
| `ADD FOREIGN KEY` (remembers found keys) | 3,157-3,676 | 661-820 | 82-337 |

The first column is two runs and the second three, at a load average above 100. The comparison flatters
the second: only there did the script wait for the previous step to be applied. One run of the new code
with the old script gave 1,703, 2,393, 2,374, 1,686 and 625, before the sort had a prefix for byte strings.
Sorting gains nothing measurable for a non-unique index at this size, which fits in the memtable; it is
kept because one path serves both. What remains is about 3 µs a key through locks, log and five appliers.
Ingesting sorted files would avoid that, but the log would no longer describe the data. It was not built.
[Bulk writes](bulk-writes.md) later removed the locks, and the sort of ordered input.

## COPY into an empty table

A dump restores each table with one `COPY`. Loading every empty table by replacing its storage would take
the schema lock, and serialize parallel loaders. So `COPY` inserts normally, and turns into a bulk load
when it has used half the transaction limit, or at once if its transaction already changed the schema,
as `pgbench -i` does. 1.5 million rows with a secondary index loaded through a follower in 14 s on 2 GB nodes.
`pgbench -i -s 20 --foreign-keys` took 18 s, against 2.2 s. Each of 73 runs on variants of one CSV file gave
the same rows, or the same SQLSTATE and line, as PostgreSQL.

## Changing the schema under the ledger

300,000 shipments, 1,500 transactions a second, one run. After warm-up and without DDL, the worst
latency in a second was 9 to 45 ms. No transaction failed or was retried, and the invariants held.

| Statement | Duration | Worst ledger latency |
|---|---|---|
| `ADD COLUMN ... NOT NULL DEFAULT` | 79 ms | 150 ms |
| `CREATE INDEX CONCURRENTLY` | 2.1 s | 224 ms |
| `CREATE INDEX` | 1.3 s | 1,344 ms |

The concurrent build locks 1,000 rows at a time and skips those that are busy. Its first step needs the
table's writers to drain, and new writers queue behind it, so it gives up after 100 ms and tries again.
