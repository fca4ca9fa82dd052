# Under a row limit, volatile functions also ran for later rows

Status: fixed

**Found by** an independent tester (a model): KL11.

**Symptom.** `SELECT id FROM job WHERE pg_try_advisory_lock(id)` with a limit of one row locked every job, and `nextval`
advanced for every row.

**Cause.** A query that calls such a function counts as a write, and a write runs to its end.

**Earlier fix.** Outside a transaction block, any query without a write in WITH stops at its limit. Inside one, a query with
FROM that calls a sequence or advisory lock function pauses at each multiple of its first limit, and stops when its
portal is closed. Pausing every locking read was rejected: it would forbid the rerun and the replay of each `fetchrow`
with FOR UPDATE. Still open: a portal that stays open while another statement runs computes its remaining rows first, as
docs/sessions.md says. A transaction has one running statement, whose snapshot, locks and undo position a second one
would replace.

Three designs for that were worked out, and one was tried. Stopping the portal and running it again [as of a
savepoint](kb6-portal-snapshot-at-execute.md) must skip the rows already sent, and would lose or repeat rows when the plan, `random()`
or SKIP LOCKED changes their order. Buffering the scan and deferring only the select list misses calls in WHERE and row locks, which are
the harmful cases. Suspending the statement would work. But its reads, lock marks, cursors, interrupt and session state belong to the
transaction, and would each need a stack that the serial model does not cover, and a request to resume it needs a new cluster version.
The same limit makes a cursor evaluate its expressions with the settings of its start, unless [it can run again](cursor-uses-settings-of-declare.md).
Only [the output format](buffered-rows-keep-output-settings.md) follows each fetch.
Stopping the portal and failing its next fetch was rejected too: it would break every loop that runs a statement for each fetched row.

**Failed attempt.** A prototype left a paused statement on its worker, and ran the next one in the same transaction. It matched
PostgreSQL 15 in 16 of 18 simple cases, the test's among them, where today's code matches in 10. But it gave three wrong answers that today's
code does not, at both isolation levels. A subquery of the resumed portal saw the transaction's later UPDATE. A FOR UPDATE portal
returned rows with that UPDATE's values. A second portal got a `nextval` result that the first had already returned, since the draws that a
rerun reuses belong to the transaction. It was dropped.

**Cost.** A paused query holds a worker, takes a round trip for each fetch, and cannot be replayed. The request flag
needs cluster version 3. Not measured.

**Fix.** From cluster version 4 on, the query is [suspended in a frame of its own](../statement-frames.md). That closes the cases left open above.

**Test.** `RowLimitEffectsTest` and `CursorTest.expressionsUseTheSettingsOfTheirFetch`.
