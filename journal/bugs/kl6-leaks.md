# Sequences and log segments were leaked

Status: fixed

**Found by** an independent tester (a model), as KL6.

**Symptom.** The coordinator kept each sequence whose creation was rolled back, a session kept the last value of each
dropped sequence, and a log segment stayed on the disk after one failed deletion.

**Cause.** Only a committed drop freed a sequence, nothing removed a value from a session, and the allocator took a
segment off its queue before it deleted it.

**Fix.** A rollback frees the sequences of the object IDs that it allocated. DDL at the start of a transaction drops the
session's values of sequences that no longer exist. The allocator retries. Two smaller leaks remain: a creation that is
undone by a savepoint in a transaction that commits stays in memory until the term ends, and the stored position of a
rolled-back sequence, one short key, is never deleted.

**Cost.** Not measured.

**Test.** `SequenceMemoryTest`, `DroppedSequenceValuesTest` and `SegmentAllocatorTest`.
