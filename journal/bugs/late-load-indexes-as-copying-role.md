# A `COPY` that became a bulk load ran index functions on other rows as its own role

Status: fixed

**Found by** a model that read the code.

**Symptom.** Not seen on a cluster. The load copies the rows that other sessions have inserted since it began, and computed their index
entries as a role that may only insert.

**Cause.** `BulkLoad` omitted the change of role that every other rebuild makes.

**Fix.** It copies the earlier rows as the table's owner.

**Failed attempts.** None.

**Cost.** None.

**Test.** `CopyTest.lateLoadIndexesTheEarlierRowsAsTheOwner`.
