# A subscription skipped the commits of a publisher that had gone back

Status: fixed

**Found by** an independent tester (a model), with `rewound_publisher_changes_are_skipped` and `restored_publisher_reuses_positions`.

**Symptom.** After a restore of PostgreSQL or of a publishing cluster, 100 new rows never arrived, with no error.

**Cause.** The stream started at the applied position, below which the publisher now had other commits.

**Fix.** A publisher whose log ends before a stored position disables the subscription. That test alone fails once the log has grown, so the
stream also starts at the slot, and `ReplayVerifier` requires the last replayed commit on a subscribed table to have the stored commit time. That needs no new
format, and no common clock. A timeline or system ID would miss a restored disk. `quorate migrate` exits with 1 in both cases.

**Cost.** Each start replays what the slot has not confirmed. [Table copies](rewind-during-table-copy-skips-changes.md) have their own checks. There is no replay from a change of publications
until the next commit. A publisher that has lost applied commits, and passes the position unseen with no published commit, is not noticed;
no change is skipped then.

**Test.** `PublisherFaultIT.stopsAtAPublisherThatReusesPositions`.
