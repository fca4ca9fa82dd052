# A stream omitted the rows that a spilled transaction wrote between two publications

Status: fixed

**Found by** a developer (a model), by reading the code.

**Symptom.** A consumer got neither the rows nor an error if a spilled transaction wrote them after a `DROP PUBLICATION`, its own or an earlier one, and then created the publication again.

**Cause.** The [check for such writes](recreated-publication-skips-changes.md) relies on their order among the annotations. A spilled transaction logs its rows after all annotations, so they seemed to follow the new publication.

**Fix.** Each schema change first logs the storage IDs that its transaction has written since its previous one, and the decoder checks them as it does the writes. `WrittenTables` collects them at a spill or a schema change, and follows rollbacks.

**Rejected.** Ending the stream at any spilled transaction that replaces a publication and writes its tables, which would stop the consumers of an ordinary migration script. Annotating the writes of a dropped publication, since a later transaction does not know of it.

**Cost.** A new kind of annotation, from cluster version 5. One hash lookup for each spilled write. A spilled transaction that writes a published table and ends with its publication dropped still gives a needless 42704.

**Test.** `DecodedWritesIT.spilledTransactionHidesNoWriteBetweenTwoPublications`.
