# READ COMMITTED: recheck or rerun

- Area: Transactions
- Decision: A statement keeps its snapshot and rechecks the locked row

## The problem

READ COMMITTED shared the serializable mechanism: a locked read moved the snapshot to the newest commit, and the
statement ran again if that changed anything it had read. That is a defensible isolation level, but it is not
PostgreSQL's, and two inputs showed it.

- With quantities 10 and 11, `DELETE ... WHERE quantity = 11` waited for a transaction that added 1 to both.
  PostgreSQL deletes nothing. The rerun deleted the other row.
- A foreign key check also moved the snapshot. `INSERT INTO copy SELECT * FROM account`, beside 200 updates a second,
  was stale at the end of every attempt and never finished. Reruns were thought to converge because each keeps its
  locks, but a KEY SHARE lock does not stop updates, and a subquery's rows have no lock at all.

## Options

| Option | Outcome |
|---|---|
| Limit the reruns | Turns the livelock into 40001, which READ COMMITTED programs do not retry. Kept only as the last resort: eight reruns that gain no lock |
| Let only constraint checks see past the snapshot | Ends the livelock, and leaves the wrong rows. Not built |
| Re-evaluate the whole plan for one row, as EvalPlanQual does | Needs a second instance of every subplan, since operators keep their state in the frame. Not built |
| Keep the snapshot, recheck the row's own conditions, and rerun for the rest | Chosen |

## The design

A statement keeps its position, also across the attempts that an event loop needs for a lock wait. A locked read
returns the newest version without moving it, and a constraint scan opens a snapshot of its own. A wait for a table
lock does move it, because PostgreSQL takes its snapshot after the table locks.

`LockRows.Recheck` tests the conditions that can be evaluated again. Columns that the plan used in another way below
the lock are fixed: if one has changed, the statement reruns. That is rare, and converges, as the row is now locked.

A key is not a row. PostgreSQL follows a row whose primary key changed, and skips one that was deleted and inserted
again. Here both are a deletion and an insertion, so a version records whether it is a move. A move reruns the
statement; without that, `UPDATE t SET n = n + 1` would silently miss the row.

Both reruns were later replaced by rechecks; see [bugs/kb4-read-committed-reruns.md](bugs/kb4-read-committed-reruns.md).

## What the differential schedules found

The first schedules locked one row in each write, which hid all of this. With writes of several rows, foreign keys to
a unique column, savepoints, MERGE, and table and advisory locks, they found four more differences.

- `FOR KEY SHARE` returns the snapshot's row, not the newest, if every later update kept the key. A version therefore
  records whether its writer held an exclusive lock.
- A foreign key check must not wait for a parent that is not committed yet, even if its inserter has locked it.
- `ON CONFLICT DO NOTHING` kept the mode with which it had waited, if that was an upgrade of a weaker lock.
- `current_setting` was cached for the statement, so it missed the statement's own `set_config`.

`FOR KEY SHARE NOWAIT` waits in PostgreSQL when the holder updated the row and only then locked it exclusively. That
looks like an accident of following the update chain, and it was first left out on purpose. It is now matched, because
the difference changes which rows SKIP LOCKED returns.

Row locks used to queue behind waiters, which is fair but deadlocks where PostgreSQL does not: a foreign key check
waited behind a `FOR UPDATE` that waited for a transaction that needed the checker. The price of PostgreSQL's rule is
PostgreSQL's too: a stream of shared locks can starve an exclusive one.

Throughput was not measured for this change alone.
