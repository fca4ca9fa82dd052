# A subscription copied a rewritten table as empty

Status: fixed

**Found by** an independent tester (a model), as a lead.

**Symptom.** `ALTER TABLE t ALTER id TYPE bigint` committed on PostgreSQL between a copy's snapshot and its `COPY`. The table reached state `r` with none of its rows and no error. `quorate migrate` uses the same copy. A `TRUNCATE` there was harmless, since the stream repeats it.

**Cause.** A rewrite in PostgreSQL is not MVCC-safe: an older snapshot sees no row of the new storage, and the stream does not send them. A table that was replaced under its name has the same effect.

**Fix.** After the `COPY`, while its locks are held, the copy compares the snapshot's OID of the name, and the `relfilenode` of the table and its partitions, with the current ones. A difference gives 40001, and the copy starts again. PostgreSQL 18 lists a replaced table in no publication, which gave 42704 and disabled a subscription with `disable_on_error`, so the same comparison precedes that error. The test shows it with version 18 in `PG_BIN`. A lock before the snapshot was rejected: the slot's creation waits for a DDL transaction that waits for that lock, on another connection, so PostgreSQL would not detect the deadlock. `LOCK TABLE` would also need a privilege on the whole table.

**Cost.** Two queries for each copied table. `VACUUM FULL` and `CLUSTER` in that interval restart a copy needlessly. [So did `TRUNCATE`](reloaded-table-is-never-copied.md).

**Test.** `CopySnapshotIT.copyRestartsIfItsStorageIsReplacedAfterTheSnapshot`.
