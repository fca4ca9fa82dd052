# DECLARE ran side effects with no FETCH

Status: open

**Found by** an independent tester (a model): a lead without a script.

**Symptom.** DECLARE ran setval, set_config and pg_advisory_lock. It also accepted a data-modifying WITH, and FOR UPDATE with HOLD
or SCROLL, which PostgreSQL refuses.

**Cause.** A cursor starts at DECLARE, to get that statement's snapshot.

**Fix.** Those forms get 0A000. A cursor with side effects that reads no table starts at its first FETCH. One that reads a table
is open: starting it later would give it the wrong snapshot, as in kb6-portal-snapshot-at-execute.md.

**Cost.** None.

**Test.** `CursorTest`; `sideEffectsOfAScanWaitForFetch` is expected to fail.
