# A refused cutover left its values in the sequences

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** The source reset a sequence after a refused cutover. After the next one, `nextval` gave 901 in the cluster and 2 in the source.

**Cause.** The refused attempt had set the sequence, and [none moves back](repeated-cutover-keeps-stale-sequences.md).

**Fix.** The sequences are copied after the checks for writers and new tables. A later value is as safe as an earlier one. Dropping the guard was rejected, since it could repeat a value that the cluster has handed out.

**Cost.** An attempt that fails later, as in a view's refresh, still sets them, so values can be skipped.

**Test.** `MigrateCommandIT.refusedCutoverSetsNoSequenceAndARefreshHasTheOwnersTimeZone`.
