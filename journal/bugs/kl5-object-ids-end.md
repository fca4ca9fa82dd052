# Object IDs end at 2^31 and are never reused

Status: open

**Found by** a reading of the code (a model): KL5.

**Symptom.** Once they are used up, each statement that needs one fails, `CREATE TEMP TABLE` and `TRUNCATE` included. At 100 IDs a
second, that takes 249 days. Existing tables stay readable and writable.

**Cause.** IDs come from one sequence. They are also key prefixes, and the cleanup of dropped and temporary storage relies on
their never being reused.

**Fix.** Only the error: it was 2200H, "nextval: reached maximum value of sequence", and is now 54000 with the cause and the
remedy. docs/limits.md lists the limit. Reuse was tried and reverted. The counter wrapped, and skipped each ID that the catalog or a session's claim on storage still had.
`newTableGetsAnUnusedId` passed, but an ID can then return right after its object's drop, while sessions still hold it. A session of a dropped role became a
new superuser, and `currval` of a new sequence gave the value of a dropped one. Sessions on other nodes hold such IDs for any length of time, so a safe reuse
needs a stored generation in every reference, which is a new format. The error is the lesser harm.

**Cost.** None.

**Test.** `ObjectIdExhaustionTest`, whose `newTableGetsAnUnusedId` is expected to fail.

**What else a reuse must handle**, from a later reading: a rollback forgets the sequence of every ID that it drew, which would include skipped live ones; a temporary claim that
was seen without a session is freed at any later time; `UpgradeState.firstStorageId` compares IDs by age; and an ID with `Relation.ARRAY_OID_BIT` flipped names an array type.

**A design that was not built.** When the counter enters a quarter of its range, record the live IDs of the opposite quarter, and skip those on reaching it. An ID then returns only after 2^29 others.
That does not cover the OIDs of a long session's temporary objects, which no other node knows. The row cache and the stored position of a sequence also outlive a drop, and would give wrong answers for a reused ID.
