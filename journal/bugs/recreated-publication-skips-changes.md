# A stream skipped the changes between two publications of one name

Status: open

**Found by** an independent tester (a model), with `recreated_publication_skips_changes`.

**Symptom.** After `RENAME` or `DROP PUBLICATION`, `INSERT` and `CREATE PUBLICATION`, a consumer that read later got neither the row nor an error.

**Cause.** `StreamPublications` knew only the name's newest publication, and omitted it while it did not exist yet.

**Fix.** Only the renaming is fixed, and a drop while another publication has the table. It follows the name's predecessor until then, and gives 42704 if that was dropped, as PostgreSQL 15 does.

**Rejected.** Ending the stream at the drop itself, which would stop every consumer of a publication that is recreated with no change in between.

**Cost.** A slot whose position is already between the two looks like one that was created before its publication, and omits those changes.
The script's `DROP` case still gets no error: its table is in no publication, so the write is not logged, as after `ALTER PUBLICATION ... DROP TABLE`.

**Test.** `SlotIT.replacementOfItsPublicationHidesNoChange`. `writeBetweenTwoPublicationsOfOneNameEndsTheStream` is expected to fail.

In the `DROP` case of the script, PostgreSQL 18.6 also omits the row with no error, and 15.18 gives 42704.
