# A transaction on a node that was added again read its temporary table as empty

Status: fixed

**Found by** an independent tester (a model), with `readded_node_reads_freed_temporary_table.py`.

**Symptom.** `DELETE ... WHERE id NOT IN (SELECT id FROM kept)` deleted every row of a permanent table, and committed.

**Cause.** The session checked its claims only between transactions, and only once for each route. The collector's commit could also follow that check.

**Fix.** Each statement reads the session's first claim in its own snapshot, and ends the session with 57P01 if that is gone. Claims are freed in the order of
their IDs, so one read covers all. Running the old check inside transactions too was rejected: any check in another snapshot leaves a window. An imported snapshot is
exempt, since it can precede the table.

**Cost.** One point read for each statement of a session with temporary tables; not measured.

**Test.** `TemporaryStorageCollectorTest.statementNeverReadsFreedStorage`.
