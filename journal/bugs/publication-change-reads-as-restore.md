# A subscription can take a change of its publication for a restore

Status: fixed

**Found by** an independent tester (a model), with `publication_change_reads_as_restore.py`.

**Symptom.** A transaction inserts a row, `ALTER PUBLICATION` widens the filter, another transaction writes the table, and the first commits. If the stream restarts after that commit is applied and before it is confirmed, each retry gets 55000. It failed in 4 of 4 runs on PostgreSQL 15 and 18.

**Cause.** A regression of [the check for a rewind](rewind-without-published-commit-is-missed.md). By reading: pgoutput caches a table's filter for each stream, so the replay omits a transaction that the first stream sent.

**Fix.** A stream does not compare the replayed commits if two facts hold. The publisher's server has the start time that it had when it sent them, so it was not restored. And a publication's
catalog row is no older than the slot's `catalog_xmin`. A new start time is stored only once a stream has passed the applied position, and so its checks.

**Rejected.** A fingerprint of the publications, or the second fact alone: a restore to before a change, or to just after one, would be excused too, and that loss is silent.
The first fact alone would excuse a virtual machine that is restored with its memory.

**Cost.** Three queries at the start of a stream, and one stored field, from cluster version 5. The false alarm remains if the server itself restarts in those 200 ms, or is a standby.

**Test.** `PublisherHistoryIT.continuesAfterACommitThatOverlapsAChangeOfThePublication`, which moves the slot back instead of racing with the confirmation.
