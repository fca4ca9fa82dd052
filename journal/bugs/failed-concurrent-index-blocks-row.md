# A row on which CREATE INDEX CONCURRENTLY had failed could not be corrected or deleted

Status: fixed

**Found by** an independent tester (a model), with `failed_concurrent_index_blocks_row.py`.

**Symptom**: `UPDATE` and `DELETE` of the row got 22P02 for its old value.

**Cause**: Writers maintain an invalid index, and so computed the entry of the old row.

**Fix**: For an invalid index, `IndexWriter.computeStoredEntry` treats such a row as having no entry. A new row must
still have one, since the build may be running.

**Cost**: None.

**Test**: `ConcurrentIndexTest.rowOnWhichABuildFailedCanBeCorrectedOrDeleted`.
