# A TRUNCATE with a partitioned table stopped the way back

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** After `--cutover --reverse`, PostgreSQL refused `TRUNCATE batch, line` at every retry, where the partitioned `line` references `batch`.

**Cause.** The message named only the partitions, and PostgreSQL also requires the parent that has the foreign key.

**Fix.** The cutover adds a publication of such parents, by the root and for `TRUNCATE` alone. A stream adds them to the message, after their partitions, and sends everything else as before.

**Rejected.** Only naming the parent in the message: PostgreSQL ignores a table that is not subscribed. Publishing by the root: that omits the `TRUNCATE` of one partition. An obstacle: it would deny the way back to most partitioned schemas.

**Cost.** That combination of publications differs from PostgreSQL, where it sends rows by the root. The cutover uses it from cluster version 5. A parent that is created later must be added to the publication.

**Test.** `MigrateCommandIT.wayBackAppliesTheTruncationsOfPartitionsWithAForeignKey`.
