# An event loop waited for the disk

Status: fixed

**Found by** the developers, as KC7.

**Symptom.** A read of a cursor's spilled rows, of an uncached outcome while a failover settles a commit, or of an uncached row while no
worker is free, delays every session of its event loop. After 60 s the node exits. So did a read of an uncached sequence state, and any query of an outcome.

**Cause.** These reads did not take the `DiskPolicy` of their statement, or run outside of a statement.

**Fix.** A statement's reads of sequences and outcomes now take its policy, before any effect, so it moves to a worker as for a row. A draw for
another node's statement first caches the state on a worker. A cursor's spilled rows are read on a worker, or on the loop if none is free. They are
written there too: `RowSpool.append` reserves a chunk's memory until a worker has written it, and the statement continues after that.
Without such a reservation the loop writes the chunk itself, since chunks that wait for workers could exhaust the heap.

A loop still truncates and closes that file, so that its descriptor is free for the session's next statement, and reads an uncached outcome that
a failover settles. No data is at risk.

**Cost.** A statement runs once more when it meets an uncached state, and each write or read of a spilled chunk changes threads twice. Not measured.

**Test.** `UncachedReadTest` and `RowSpoolTest`. While it was expected to fail, `writesSpilledRowsOnAWorker` failed for another reason: JDK 25 records a
positional write only if `jdk.FileRead` is enabled. With that enabled, it reports the event loop's writes without the fix.
