# A stream skipped the changes between two publications of one name

Status: fixed

**Found by** an independent tester (a model), with `recreated_publication_skips_changes`.

**Symptom.** After `RENAME` or `DROP PUBLICATION`, `INSERT` and `CREATE PUBLICATION`, a consumer that read later got neither the row nor an error.
In the `DROP` case, PostgreSQL 18.6 also omits the row with no error, and 15.18 gives 42704.

**Cause.** `StreamPublications` knew only the name's newest publication, and omitted it while it did not exist yet. A write to a table in no publication has no annotation, so the decoder saw nothing.

**Fix.** A stream follows the name's predecessor, and gives 42704 at a write after its drop, as PostgreSQL 15 does. While a publication is missing, and in each event with a
schema change, `UnpublishedWrites` reads the storage IDs of the stored writes, in their order among the annotations. `TRUNCATE` and a bulk load write no row under a known ID,
so a table that gets new storage and keeps its columns and indexes counts as written, and so does a new one. A rewrite does not: `DROP PUBLICATION`, `ALTER COLUMN TYPE` and
`CREATE PUBLICATION` is the usual way to change a published column.

A running consumer confirms positions after the drop, and its retry then looked like a slot that was created before its publication. So the slot's checkpoint stays before the drop until the name has a successor.

**Rejected.** Ending the stream at the drop itself, which would stop every consumer of a publication that is recreated with no change in between. Logging a marker for each
write of a formerly published table, which needs a new catalog record and costs the writers.

**Cost.** None for writers. A slot holds its log from the drop on. A spilled transaction needs [another check](spilled-transaction-hides-unpublished-writes.md).

**Test.** `SlotIT.replacementOfItsPublicationHidesNoChange`, `writeBetweenTwoPublicationsOfOneNameEndsTheStream`, `publicationCanBeReplacedBetweenTheWritesOfItsTables` and
`streamThatResumesAfterTheDropOfItsPublicationOmitsNoWrite`.
