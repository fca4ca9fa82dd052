# A subscription can take a change of its publication for a restore

Status: open

**Found by** an independent tester (a model), with `publication_change_reads_as_restore.py`.

**Symptom.** A transaction inserts a row, `ALTER PUBLICATION` widens the filter, another transaction writes the table, and the first commits. If the stream restarts after that commit is applied and before it is confirmed, each retry gets 55000. It failed in 4 of 4 runs on PostgreSQL 15 and 18.

**Cause.** A regression of [the check for a rewind](rewind-without-published-commit-is-missed.md). By reading: pgoutput caches a table's filter for each stream, so the replay omits a transaction that the first stream sent.

**Fix.** None yet; the error names the way to resume. The check stays, since the bug that it fixed was silent. A fingerprint of the publications beside the position could excuse such a range.

**Cost.** None.

**Test.** None: it depends on timing.
