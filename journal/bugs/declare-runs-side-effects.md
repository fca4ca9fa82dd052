# DECLARE ran side effects with no FETCH

Status: fixed

**Found by** an independent tester (a model): a lead without a script.

**Symptom.** DECLARE ran setval, set_config and pg_advisory_lock. It also accepted a data-modifying WITH, and FOR UPDATE with HOLD
or SCROLL, which PostgreSQL refuses.

**Cause.** A cursor starts at DECLARE, to get that statement's snapshot.

**Earlier fix.** Those forms get 0A000. A cursor with side effects that reads no table starts at its first FETCH. One that reads a table
is open.

**Failed attempt.** In a serializable transaction such a cursor was made to start at its first FETCH too, with the [savepoint of a bound
portal](kb6-portal-snapshot-at-execute.md) to hide later writes. An independent tester (a model) showed that it then missed the state at
DECLARE in five ways. It decoded its parameters in the time zone of FETCH. It saw later commits once a write had advanced the snapshot,
since it had no reads yet to prevent that. Another session's DDL failed it or gave it another table's rows. It got 42501 after
`set_config('role')`. READ ONLY accepted its FOR UPDATE. Wrong rows are worse than early side effects, so the change was reverted. A fix
needs a statement that holds its plan, snapshot and table locks [while others run](kl11-row-limit-runs-later-rows.md).

**Second failed attempt.** A prototype postponed only serializable cursors without a locking clause. It fixed the snapshot at DECLARE, and
started the cursor before any write, lock or SET of its transaction. The test's case then matched PostgreSQL 15, but another session's
INSERT followed by any DDL appeared in the cursor: `nextval` locks its sequence, that lock advances the snapshot past a schema change, and
the cursor had no reads yet to prevent it. Today's cursor returns the right rows there, so the prototype was dropped.

**Cost.** None.

**Fix.** From cluster version 4 on, the query is [suspended in a frame of its own](../statement-frames.md). That closes the cases left open above.

**Test.** `CursorTest.sideEffectsOfAScanWaitForFetch`.
