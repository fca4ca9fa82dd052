# `LOCK` also keeps the lock of a table that was renamed while it waited

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `LOCK` waits for a transaction that swaps two tables. It then locks the table that has the name, as PostgreSQL 15 does, but
also holds the renamed one until its transaction ends. That delays a `DROP` of the old table, for example. All 16 comparisons agree on the
first lock and differ on the second: four modes, both isolation levels, with and without an earlier write.

**Cause.** The schema change makes the statement run again, and a rerun keeps the table locks of the earlier attempt.

**Fix.** A client's `LOCK` ends by releasing the modes that only its discarded attempts requested. A lock that is released wrongly is worse than a surplus one,
so three cases keep theirs, and the manual lists them: an intent lock, which a rerun does not request again; a routine's `LOCK`; and a table that an attempt had already marked as locked.

**Cost.** None.

**Test.** `DdlLockTest.lockThatWaitedForARenameReleasesTheRenamedTable` and `lockThatWaitedForARenameCoversTheReplacementTable`.
