# Scans of narrow tables loaded the wide rows of others, past `--memory`

Status: fixed

**Found by** the developers (models), in tracing [the peak of the resource mix](coordinator-exceeds-memory-in-the-mix.md): `scans_load_wide_row_of_other_table.py`.

**Symptom.** 64 sessions scanned three narrow rows, while one stored rows of 30 MB in another table. A node of `--memory 2g` reached 3,904 and 3,800 MiB in two runs.

**Cause.** In each file, RocksDB seeks to the first key at or after the target, and loads its block before it compares the scan's bound. A new
file holds few tables, so that block was often a wide row's. Each scan decompressed its own copy, and [the limit on such reads](kc1-wide-rows-exceed-memory.md)
applied only to the wide table.

**Fix.** Three changes to the layout of new files. Their format is the same.

- A flushed or ingested wide row has a tombstone of an absent key on each side, so a scan from outside its table ends in a small block.
- A wide row starts a block, unless the current one is under 1% full. RocksDB's default is 90%.
- A compaction ends its file after the last table. The index key of that table's last block had covered all later tables.

Blob files would separate every wide value, but ingestion does not write them, and they change snapshots and backups. Permits for every
read would leave a node with one wide row two readers. Index keys without shortening protected the later tables, and exposed the preceding one.

**Cost.** Two lookups and two tombstones for each row over 256 KiB, a few more small files, and smaller blocks for rows over 1.6 KB. Not measured.
[Some scans next to a wide table](coordinator-exceeds-memory-in-the-mix.md) remain exposed.

**Test.** `BlockSeparatorsTest`.
