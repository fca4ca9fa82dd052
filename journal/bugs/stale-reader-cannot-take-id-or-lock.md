# A reader gets 40001 for an ID, a sequence value or an advisory lock

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After a long query whose rows had changed, `txid_current()`, `nextval`, an advisory lock and a DO block
that only reads got 40001.

**Cause.** A regression of [keeping long reads local](reader-fails-after-hand-over.md): these count as writes, so their
hand-over failed when it repeated the read.

**Fix.** The transaction keeps its snapshot as a READ ONLY one does. A query without tables runs in a [companion
transaction](kl19-read-only-locks.md), and a DO block on the snapshot. A query of a table leaves its calls for the ID or a
transaction-level lock to the companion. Still open: 40001 comes if it draws a sequence value or takes a session-level lock, since
those calls are not idempotent, or if the hand-over follows a `txid_current()` that ran locally. The retry runs on the coordinator and succeeds.

**Cost.** Not measured.

**Test.** `ReadingTransactionTest.statementThatWritesNoRowsKeepsAStaleSnapshot` and `queryOfATableCanLockAfterAStaleRead`.
`queryOfATableCanDrawAfterAStaleRead` is expected to fail.

## Later fix

A query is now [suspended during each forwarded call](../routing-by-effects.md) instead of run again. That removed the limits on
sequence values, session-level locks, calls in views, and the number and order of locks.
Its test now passes.
