# DO blocks

- Area: SQL
- Decision: A `DO` block is one statement. It had no variables or loops until [PL/pgSQL](plpgsql.md) replaced its interpreter

## Problem

Stored procedures are out of scope, and `DO` was refused with them. But Sequelize could not create a
model with an enum, because it wraps `CREATE TYPE` in a block that handles `duplicate_object`.
PostgreSQL has no `IF NOT EXISTS` for types, roles or constraints, so idempotent migrations do the same.

## Options

| Option | Assessment |
|---|---|
| Recognize the two usual idioms | It would match clients' query text, and fail on each variation |
| All of PL/pgSQL | Variables need name resolution in the binder, and loops need cursors inside a statement. That is the excluded feature |
| The session sends each inner statement to the coordinator | Savepoints already exist there, but each condition costs a round trip, and the block would need its own failover handling |
| **The block is one statement, without variables or loops** | Chosen, and the only one built. Forwarding, cancellation, reruns and exactly-once execution apply unchanged |

## Consequences

- The transaction got substatements. Each one exposes the earlier writes and restarts the test for "written
  by this statement". Without that, a second `UPDATE` in a block would skip the rows of the first.
- A handler undoes writes and settings, but keeps locks and reads: the error that it handled depended on them.
- A conflict reruns the block with its conditions. So of two concurrent `IF NOT EXISTS ... CREATE`
  blocks, the second waits and then does nothing.
- `WHEN OTHERS` does not catch 0A000. Otherwise a migration would silently skip a trigger that PostgreSQL creates.
- Inner SQL is parsed when it is reached, so a branch that is not taken may hold refused syntax.
