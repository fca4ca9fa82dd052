# A subscription missed a restore to before a copy that left no marker

Status: fixed

**Found by** a developer (a model), by reading the code.

**Symptom.** The subscription kept copied rows that its restored publisher no longer had, and reported no error.

**Cause.** A standby, a server before PostgreSQL 14 and a role without `pg_logical_emit_message` cannot write the [copy's marker](rewind-without-published-commit-is-missed.md). The check by time needs a published commit before the copy's position.

**Fix.** Such a copy stores a checksum of up to 64 KiB of WAL before its snapshot, which any replication role can read with a physical stream. While the slot is before that snapshot, and so keeps that WAL, each stream first compares it.

**Rejected.** The server's start time, which a healthy restart changes too. A persistent slot as the marker, which needs cleanup and one of the publisher's few slots.

**Cost.** One stored field, from cluster version 5. One short connection for each such copy, and again at each start of a stream until the slot has passed it. A publisher that refuses that connection during the copy keeps only the check by time.

**Test.** `PublisherHistoryIT.stopsAfterARestoreToBeforeACopyWithoutAMarker` and `continuesAfterARestartThatFollowsACopyWithoutAMarker`. Both use a role without the privilege; a standby and an older server were not run.
