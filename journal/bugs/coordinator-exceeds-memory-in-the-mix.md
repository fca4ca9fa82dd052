# Scans next to a wide table can take a node past `--memory`

Status: open

**Found by** the developers (models), with `scripts/resource-test --seed 1` at 940fd8f5, on 12 cores of a busy host.

**Symptom.** At `--memory 2g`, one node's peak resident size was 2,253 MiB. No node exited, and no result was wrong. Three runs on 4 cores reached at most
1,862. Another on 12 cores, with `-XX:ActiveProcessorCount=5`, reached 2,713.

**Cause.** In that run, the memory map showed about 40 allocations of 26 MiB for half a second, as `READ_SETS` followed `LARGE_PARAMETERS`.
[Scans of a narrow table loaded a wide row](scans-load-wide-rows-of-other-tables.md). Direct buffers had been the suspect, but `LARGE_PARAMETERS` alone
reached 1,596 MiB, and 1,992 beside six loads that fill malloc's arenas.

**Fix.** Partial. A compaction into the last level drops the tombstones that separate a wide row from other tables. Its block is then loaded by
scans of a preceding table that has under 1% of a block in that level or in its last block, by backward scans of the following table, and
across a multiple of 256 in table IDs. 64 sessions that scanned an empty preceding table reached 2,333 MiB, against 1,024 if it had 100 rows.

From cluster version 4, a wide table also has a separator row at each end, which compaction keeps and readers skip. Earlier releases would
return them. They are rewritten with each wide row, and once after a start for existing tables, whose files keep their layout until they are compacted.
That closes the last level. It does not close a middle level whose first or last file has moved down alone. While 800 rows of 2 MiB were
written, the empty tables on either side were scanned 100 times in each direction. These scans loaded a wide row:

| Separator rows, key order | Preceding, forward | Preceding, backward | Following, forward | Following, backward |
|---|---|---|---|---|
| Without, random | 99 | 99 | 56 | 99 |
| With, random | 11 | 1 | 0 | 0 |
| With, ascending | 56 | 9 | 0 | 20 |

A filter on the table prefix, with `auto_prefix_mode` for forward scans, was built and not kept. It passed the test below, but so did backward scans, which have no such mode. That was not explained,
and an iterator that uses the filter by mistake omits rows. The test opens RocksDB read-only, which may ignore `prefix_seek_opt_in_only`. Blob files were not tried.

These runs of the mix, before and after the tombstones, shared 12 cores with other work, which differed between them. Each broke [the limit of 1 s for a write](ke13-resource-mix-latency.md).

| Build | Seed | Highest peak, MiB | Longest ledger write, s | Loads finished | Elections |
|---|---|---|---|---|---|
| Before | 1 | 2,713 | 1.2 | 257 | 0 |
| With unshortened index keys | 1 | 1,870 | 5.1 | 189 | 0 |
| After | 1 | 1,827 | 3.0 | 189 | 0 |
| After | 2 | 1,867 | 3.9 | 161 | 1 |
| After | 3 | 1,794 | 6.3 | 173 | 0 |

Side by side on four cores for 200 s, single nodes finished 24 loads before and 25 after. Both were overloaded, so that does not exclude a cost in latency.

**Cost.** That of the partial fix.

**Test.** `BlockSeparatorsTest.scanReadsNoWideRowOfAPartlyCompactedLevel`, expected to fail.
