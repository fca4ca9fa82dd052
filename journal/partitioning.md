# Each partition is an ordinary table, and its parent is one with empty storage

- Area: SQL
- Decision: Readers see every leaf with the root's column positions, writers use each leaf's own writer, and pruning reuses index bounds
- Measured: Two scripts of 190 statements match PostgreSQL 15, hash placement included

## Problem

At the main job's rate, 2 TB is eight days of rows, and the only way to remove a day was a DELETE that no transaction could hold.

## Options

| Question | Option | Result |
|---|---|---|
| The parent | A new kind of relation | Rejected: each schema change and catalog view would need a second case |
| | A table whose storage stays empty | Chosen. Index builds, validation and rewrites run on it and find no rows. `ONLY` is a scan of that storage |
| Columns at other positions | Rewrite a table when it is attached | Rejected: views, comments and foreign keys store positions, and `SELECT *` would change |
| | Give each leaf its own slots, and project | Rejected: locks and rechecks assume one run of slots for each table |
| | A codec that decodes into the root's positions | Chosen. The usual leaf has the same positions and costs nothing. Another is validated on all columns |
| Pruning | Compare values with bounds | Rejected: a second copy of the rules for lists, ranges, nulls and pairs of types |
| | Treat the key as an index, and intersect its spans with encoded bounds | Chosen. Whatever bounds an index scan also prunes |
| Validation | Record the parent, and mark it in each change | Rejected: the daily change would fail every open writer |
| | Record each leaf that is read, and the parent only if the bounds leave a gap | Chosen |
| Hash | Any good hash | Rejected: `pg_dump` loads each leaf by itself, so the hash must be PostgreSQL's |

## Details

- A null in a later column of a range key sorts inside an interval, but its row is in the default partition. Only a whole key rules that one out.
- Bounds are stored in the row encoding. Text would break when an enum label is renamed.
- A writer is compiled for a leaf when a row first reaches it, so a plan over many partitions compiles few.
- A statement that follows a moved row may not have its new partition in its plan, so it is rerun.
- A new partition of a referencing table locks the referenced one. Otherwise a deletion with an older plan would miss the new partition's rows.

## Many partitions

One run on a busy host, with one node, 200,000 rows and 1,000 partitions, in ms, beside PostgreSQL 15 without fsync: creating one 6.5 (3.0), a prepared point query 0.8 (0.2),
a lookup without the key 35 (20), dropping one 24 (1.3), and dropping all 4,900 (450).
`ORDER BY` the key with a `LIMIT` took 13 (1.3). Selecting was charged like reading a row, which probably had each execution planned again; it is now charged less, not measured.

Dropping all was quadratic, because each dropped object searched every definition for its OID and its name. After 100 such searches, a statement now builds `DependentIndex`,
which maps OIDs and the words of stored expressions to the definitions that have them; the same checks then run on those alone. Building it at once would make a small drop split
every view's text into words, and parsing each expression once would cost more still. With two indexes a partition, 1,000 partitions took 5.0 to 6.3 s without the index and 0.15 to 0.28 s with it
(three runs each, not alternated); 2,000 took 24 s and 0.35 s, and 4,000 took 0.55 s with it.
