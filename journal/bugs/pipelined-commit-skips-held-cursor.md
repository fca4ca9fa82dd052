# A pipelined COMMIT did not compute its `WITH HOLD` cursor

Status: fixed

**Found by** an independent tester (a model), with `pipelined_commit_skips_held_cursor.py`.

**Symptom.** The connection closed, and the transaction committed even if the cursor's query failed, and without that query's writes.

**Cause.** `PipelineLookahead` let the coordinator commit with the prefetched writes, before `Portals.prepareCommit` had fetched the rows.

**Fix.** The pipeline ends before COMMIT while a held cursor is incomplete.

**Cost.** One more round trip for that commit.

**Test.** `CursorTest.pipelinedCommitComputesAHeldCursor`.
