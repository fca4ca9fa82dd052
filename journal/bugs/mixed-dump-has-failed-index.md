# During an upgrade, a dump includes an index whose build had failed

Status: fixed

**Found by** an independent tester (a model), with `mixed_dump_has_failed_index.py`.

**Symptom.** `CREATE UNIQUE INDEX CONCURRENTLY` on an expression failed on 0.1.0, and the index was not dropped. An upgraded node reports it as
valid, so `pg_dump` includes it, and the restore gets 23505.

**Cause.** `ConstraintRows.isValid` reports every index that awaits migration as valid. The migration hides an index from older members with the
flag that a failed build leaves, so the two look the same.

**Why it stayed open.** No fix was tried. Reporting the flag would silently omit working indexes, unique ones too, which is worse. Telling them apart needs
another stored mark, at a cluster version whose catalog 0.1.0 must still read.

**Later.** Since [cluster version 4](../cluster-version-4.md) nothing hides an index, so `indisvalid` reports the flag, and only a successful repair sets it. Test: `MigrationTest.failedBuildStaysInvalidThroughAnUpgrade`.
