# A `TRUNCATE` of many partitions stopped apply on every replica

Status: fixed

**Found by** an independent tester (a model), with `truncate_of_many_partitions_stalls_replicas.py`.

**Symptom.** After a transaction that inserted 300,000 rows and truncated 1,000 partitions of four indexes, no node answered a read for 20 to 23 s.

**Cause.** The drain of a write buffer tested each key against each deleted range. So did the writer of table files, and each scan against the pending deletions.
`DROP TABLE`, `DROP SCHEMA` and `DROP DATABASE` delete ranges in the same way.

**Fix.** `RangeUnion` sorts and merges the ranges, and answers by binary search. The drain, the ingestion and the pending deletions all use it.
Adjacent ranges also become one tombstone, and one range for `RangeReclaimer`. The longest read then took 0.1 s.

Three related costs, found by reading:

- Each `ROLLBACK TO SAVEPOINT` into staged writes sorted up to 32 MiB again. `StagedWrites` now does that once, at their next use.
- It also scanned all of the transaction's notifications and range deletions. It now visits only those that it removes.
- A deleted range got a separator row only from 10,000 keys on, so a backward step could pass any number of small ones. The ranges of one commit now count together.

**Cost.** One sort of a commit's ranges for each of three uses.

**Test.** `DeletionCostTest`, and `BlockSeparatorsTest.seriesOfSmallDeletedRangesGetsSomeSeparatorRows`.
