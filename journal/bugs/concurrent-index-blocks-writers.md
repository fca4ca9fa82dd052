# CREATE INDEX CONCURRENTLY blocked and aborted writers

Status: fixed

**Found by** an independent tester (a model), with `concurrent_index_blocks_writers.py`.

**Symptom**: While the build waited for an open writer, other writers got 55P03 or 40P01.

**Cause**: Its first step requested a SHARE lock for 100 ms of every 500, and later writers queued behind that request.

**Fix**: The first step takes SHARE UPDATE EXCLUSIVE, and `awaitTableWriters` then waits for the present writers under a
lock key that no other transaction requests. Those writers do not maintain the index, so they can leave the entry of a
later writer stale. A pass over the index deletes such entries before the rows are indexed, and until then a writer
confirms a duplicate by reading its row. A delete-only index state was rejected, because it needs a new catalog format.
The build also no longer waits for an entry while it holds a row.

**Cost**: One more pass, over the entries that were written during the wait. A batch still holds up to 1,000 row locks
while it runs. Not measured.

**Test**: `ConcurrentIndexTest`.
