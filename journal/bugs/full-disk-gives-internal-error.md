# A reader got an internal error when its node's disk filled

Status: fixed

**Found by** a developer (a model), who followed a report of an internal error in the log of a node that waited for disk space.

**Symptom.** A follower's ext4 file system is full, and a `READ ONLY` transaction is open on it. Another session truncates a table and
inserts 600,000 rows in one commit. The reader's next scan of that table got XX000, "cannot drain the write buffer", and the node logged a stack trace.

**Cause.** A scan of a deleted range waits for the write buffer. The ingestion had failed to create its directory, and `WritePipeline`
reported that `IOException` as a defect.

**Fix.** It is a `RowStoreException`, so the reader gets 58030, as after a failed write of RocksDB.

**Cost.** None.

**Test.** `WriteBufferTest.scanReportsAFailedIngestionAsAStoreFailure`.
