# A large commit with a range deletion was copied twice into native memory

Status: fixed

**Found by** the developers (models), from reading `BufferDrainer`.

**Symptom.** At `--memory 2g`, `TRUNCATE` and a reload of 232 MB in one transaction raised the peak resident size of all three
nodes by 490 to 560 MiB over that of the load alone. A node whose heap and caches are in use has no room for that. Any `DROP` that a
replica applied in one batch with a large commit had the same effect.

**Cause.** RocksDB's Java interface cannot put a range deletion in a table file, so such a batch was not ingested. It became one write
batch, and then one memtable.

**Fix.** The ingested files include a record of the ranges, and the next write deletes the ranges and the record together. A store that
is opened between the two, after a crash or from a checkpoint, completes that first. With 280 MB, the reload then added 60 to 310 MiB,
while the heap was still growing. Deleting the ranges first was rejected, since a crash would leave a state that is no prefix of the log.
A deletion for each key would take time in proportion to the old table.

**Cost.** One more flush for such a commit. The record is a new key above those that checksums cover. An older version that opens a
store which has one ignores it, and keeps the dropped rows, so its checksum differs until it is rebuilt. That takes a crash or a
checkpoint within that flush.

**Test.** `WriteBufferTest.largeStagedBatchWithARangeDeletionIsIngested` and `rangeDeletionOfAnIngestedBatchIsCompletedOnceAfterACrash`.
