# `LOCK` also keeps the lock of a table that was renamed while it waited

Status: open

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `LOCK` waits for a transaction that swaps two tables. It then locks the table that has the name, as PostgreSQL 15 does, but
also holds the renamed one until its transaction ends. That delays a `DROP` of the old table, for example. All 16 comparisons agree on the
first lock and differ on the second: four modes, both isolation levels, with and without an earlier write.

**Cause.** The schema change makes the statement run again, and a rerun keeps the table locks of the earlier attempt.

**Fix.** Not attempted. It must release only the mode that the attempt added, and a lock that is released wrongly is worse than a surplus one.
`HeldLocks.endStatement` already does that for row locks. For tables it would have to spare intent locks, which a rerun does not request again.

**Test.** `DdlLockTest.lockThatWaitedForARenameReleasesTheRenamedTable` is expected to fail.
`lockThatWaitedForARenameCoversTheReplacementTable` passes.
