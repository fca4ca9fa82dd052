# DECLARE ran side effects with no FETCH

Status: open

**Found by** an independent tester (a model): a lead without a script.

**Symptom.** DECLARE ran setval, set_config and pg_advisory_lock. It also accepted a data-modifying WITH, and FOR UPDATE with HOLD
or SCROLL, which PostgreSQL refuses.

**Cause.** A cursor starts at DECLARE, to get that statement's snapshot.

**Fix.** Those forms get 0A000. A cursor with side effects that reads no table starts at its first FETCH. In a serializable
transaction so does one that reads a table, with the [savepoint of a bound portal](kb6-portal-snapshot-at-execute.md) to hide later
writes. It starts earlier only before a command after which it might fail or find other rows: DDL, COPY, DO, LOCK, SAVEPOINT, or a
change of the role or of the transaction's modes. That is open, and so is READ COMMITTED, where a later start would have a newer
snapshot.

**Cost.** Such a DECLARE takes one more request, for the snapshot. Not measured.

**Test.** `PostponedCursorTest`, and `CursorTest`, where `sideEffectsOfAScanWaitForFetchAtReadCommitted` is expected to fail.
