# An event loop can wait for the disk

Status: open

**Found by** the developers, as KC7.

**Symptom.** A read of a cursor's spilled rows, of an uncached outcome while a failover settles a commit, or of an uncached row while no
worker is free, delays every session of its event loop. After 60 s the node exits. So did a read of an uncached sequence state, and any query of an outcome.

**Cause.** These reads did not take the `DiskPolicy` of their statement, or run outside of a statement.

**Fix.** In part. A statement's reads of sequences and outcomes now take its policy, before any effect, so it moves to a worker as for a row. A draw for
another node's statement first caches the state on a worker. A cursor's spilled rows are read on a worker, or on the loop if none is free. Their
writes were not attempted: they are synchronous throughout `BufferedResult` and `LimitedRows`, and normally reach only the page cache. No data is at risk.

**Cost.** A statement runs once more when it meets an uncached state, and a fetch changes threads twice for each spilled chunk. Not measured.

**Test.** `UncachedReadTest`, and `RowSpoolTest`, where `writesSpilledRowsOnAWorker` is expected to fail.
