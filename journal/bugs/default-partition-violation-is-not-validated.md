# A handled violation of a default partition committed a cycle

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A serializable transaction caught 23514 from an insert into the default partition, and wrote a row. Another missed that row, and dropped or detached the sibling that had caused the error. Both committed.

**Cause.** The failed check recorded no read of the sibling, and its removal does not lock the default partition.

**Fix.** The error records the sibling that the row belongs in. Recording the parent was tried first: a removal does not alter it.

**Cost.** None unless the check fails.

**Test.** `PartitionTest.handledViolationOfTheDefaultPartitionConflictsWithARemovedSibling`.
