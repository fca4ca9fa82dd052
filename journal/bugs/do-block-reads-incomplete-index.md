# A serializable DO block read a new index without most of its entries

Status: fixed

**Found by** an independent tester (a model), with `do_block_reads_incomplete_index.py`.

**Symptom**: A later statement of the block counted 0 rows instead of 5, and the block committed.

**Cause**: A constraint check or an advisory lock moves the snapshot past an unrelated schema change and keeps its view
of the row store. That is safe for one plan. A block plans each statement with the new catalog, and the loaded entries
of a new index are only in a later view.

**Fix**: `Snapshot.startSubstatement` takes the view that the position needs before each statement of a block, as the
start of an attempt does.

**Cost**: None expected; not measured.

**Test**: `StatementSchemaTest.doBlockReadsAllEntriesOfAnIndexThatWasBuiltWhileItRan`.
