# A duplicate in a secondary unique index did not wait for the row's writer

Status: open

**Found by** an independent tester (a model).

**Symptom.** At READ COMMITTED, an insertion got 23505 at once while an open transaction had updated other columns of the existing row. PostgreSQL waits, and inserts if that transaction deletes the row.
An upsert that assigned a key its present value did not wait for `FOR KEY SHARE`.

**Cause.** Only a pending write of the index entry was awaited, and an upsert's lock mode followed the changed values.

**Fix.** At READ COMMITTED only. `IndexWriter.awaitDuplicate` waits for the row's writer, and reads the entry again. An upsert's mode follows the columns of its `SET`. A serializable insertion still fails at once,
as if it preceded the writer: it holds the entry's lock, so a wait would deadlock with a deletion. The test had set `default_transaction_isolation`, which `TestSession` ignores, and now begins a READ COMMITTED transaction.

**Cost.** As in PostgreSQL, an upsert that assigns a unique column blocks foreign key checks of its row.

**Test.** `KnownDifferencesTest.duplicateOfAnUpdatedRowWaitsForItsWriter`, and `LockWaitVariantsTest` and `LockWaitRoutesTest`.
At SERIALIZABLE, `KnownDifferencesTest.serializableDuplicateOfAnUpdatedRowWaitsForItsWriter` is expected to fail.
