# A commit fired all deferred triggers before it checked constraints

Status: fixed

**Found by** the comparison of [leads](../leads/routines.md) with PostgreSQL 15.

**Symptom.** A commit succeeded if a later write's deferred trigger added the missing parent, where PostgreSQL gives 23503.

**Cause.** Checks and trigger events are in separate lists, so that checks run in batches.

**Fix.** Each has a position in the order of the writes, and the checks before an event run ahead of it. A trigger whose name sorts before PostgreSQL's internal ones precedes its own
row's checks, as there. The checks stay pending and run again after the last trigger, so a mistake in the order cannot commit a violation.

**Rejected.** One queue of both, which would give up the batches of every transaction without deferred triggers.

**Cost.** A transaction with both runs those checks twice. A unique check still follows the triggers of its own statement.
The check of an updated child [needed another fix](deferred-check-of-an-updated-child.md).

**Test.** `ScriptTest` with `deferred-order.sql`, recorded from PostgreSQL 15.
