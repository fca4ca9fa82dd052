# The side effects of a statement that runs again

- Area: Transactions
- Decision: A discarded attempt restores the session's state, or forbids the rerun

## The problem

A statement runs again after a lock wait, after 400 rows on an event loop, after a conflict, and as an autocommit
retry. Only its writes were undone. `INSERT INTO line SELECT lastval(), ...` stored the line's own ID instead of the
order's, in a single session, as soon as the scan passed 400 rows. Settings were restored when the engine threw, but
an attempt is also discarded after the engine has returned.

## What each effect needs

| Effect | Handling | Rejected |
|---|---|---|
| Settings, `currval`, `lastval` | Immutable values in a `SessionState.Checkpoint`, restored before each run | Restoring in the engine, which does not see every discarded attempt |
| Deferred checks | An undo log, which savepoints and `DO` handlers use too | Keeping them, as "a check tests the data as it is, so a stale one passes". A `NOT VALID` key has old violations |
| Row and transaction-level advisory locks | Kept for the rerun, and released at the end unless it requested them | Releasing at once, which loses the position in the queue and can deadlock |
| `setval`, signals to sessions | Forbid the rerun and the autocommit retry | See below |
| Reading a sequence's position | Forbids the rerun, which would see the values drawn after the read | |
| Notices | Already buffered with the attempt's output | |

Deferring `setval` to the statement's end was considered. It widens the race in
`setval('s', nextval('s') + 999)` from microseconds to the whole statement, so other sessions would draw from the
block. Replaying a log of sequence operations would allow reruns, but not one that takes another path. Forbidding the
rerun costs a move to a worker, and 40001 on a conflict, which READ COMMITTED now rarely has (read-committed.md).

`ALTER SEQUENCE` changed the position in place, so a rollback kept the values drawn under the new increment. It now
takes new storage, as `RESTART` did.

The checkpoint is one small object for each statement, and `nextval` copies an array with two longs for each sequence
that the session has used. Throughput was not measured for this change alone.
