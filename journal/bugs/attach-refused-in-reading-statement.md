# A routine could not add a partition while its caller only read the parent

Status: fixed

**Found by** an independent tester (a model), with `attach_refused_in_reading_statement.py`.

**Symptom.** `SELECT add_day(max(day) + 1) FROM event` got 55006. It came with the fix of a [hidden row](partition-added-during-write-hides-row.md).

**Cause.** The check covered every running statement, although only a writer routes rows.

**Fix.** It covers only writers. A reader's partitions have all the rows that it can see.

One row of `NestedSchemaChangeTest` expected 55006 for a reader. PostgreSQL 15 accepts that very statement, with and without a default partition, so the
row now expects success, and the reader's result has a test of its own.

**Failed attempts.** None.

**Cost.** A writer that only reads the parent, as `INSERT INTO log SELECT add_day(...) FROM event`, still gets 55006. PostgreSQL accepts it.

**Test.** `NestedSchemaChangeTest.readerKeepsThePartitionsThatItBeganWith`.
