# Concurrent reads of wide rows took the process past its memory limit

Status: fixed

**Found by** an independent tester (a model), with `kc1_wide_rows_exceed_memory.py` (KC1).

**Symptom.** 64 sessions that scanned eight rows of 30 MB took a node of `--memory 2g` past 3,200 MiB.

**Cause.** RocksDB reads and decompresses the block of a row before it reports the size, and each iterator can hold a
copy of its own.

**Fix.** `WideRows` knows the widest row of each table that has one of 256 KiB. A read in such a table holds permits for
that width until its row is reserved, and a refused iterator is closed before its permits are released. The widths are
stored above the keys that checksums cover, so they survive a restart and a snapshot, and older versions ignore them.
For rows that an older version wrote, the width is known only once a statement has read one of their values. Blob files
were rejected: they change the files of snapshots and backups, and RocksDB would still read a value before its size is
known.

**Cost.** Reads that miss the row cache in a table with wide rows are limited to a quarter of the row store's memory,
divided by the width: two at a time for a row of 30 MB at `2g`. That includes the narrow rows of the table. Not
measured.

**Test.** `WideRowsTest`.
