# Under a row limit, volatile functions also ran for later rows

Status: open

**Found by** an independent tester (a model): KL11.

**Symptom.** `SELECT id FROM job WHERE pg_try_advisory_lock(id)` with a limit of one row locked every job, and `nextval`
advanced for every row.

**Cause.** A query that calls such a function counts as a write, and a write runs to its end.

**Fix.** Outside a transaction block, any query without a write in WITH stops at its limit. Inside one, a query with
FROM that calls a sequence or advisory lock function pauses at each multiple of its first limit, and stops when its
portal is closed. Pausing every locking read was rejected: it would forbid the rerun and the replay of each `fetchrow`
with FOR UPDATE. Still open: a portal that stays open while another statement runs computes its remaining rows first, as
docs/sessions.md says. A transaction has one running statement, whose snapshot, locks and undo position a second one
would replace.

Three designs for that were worked out, and none was built. Stopping the portal and running it again [as of a
savepoint](kb6-portal-snapshot-at-execute.md) must skip the rows already sent, and would lose or repeat rows when the plan, `random()`
or SKIP LOCKED changes their order. Buffering the scan and deferring only the select list misses calls in WHERE and row locks, which are
the harmful cases. Suspending the statement would work. But its reads, lock marks, cursors, interrupt and session state belong to the
transaction, and would each need a stack that the serial model does not cover, and a request to resume it needs a new cluster version.
The same limit makes a cursor evaluate its expressions with the settings of its start, unless [it can run again](cursor-uses-settings-of-declare.md).
Only [the output format](buffered-rows-keep-output-settings.md) follows each fetch.
Stopping the portal and failing its next fetch was rejected too: it would break every loop that runs a statement for each fetched row.

**Cost.** A paused query holds a worker, takes a round trip for each fetch, and cannot be replayed. The request flag
needs cluster version 3. Not measured.

**Test.** `RowLimitEffectsTest`, where `openPortalDrawsNoSequenceValuesForAnotherStatement` is expected to fail,
and so is `CursorTest.expressionsUseTheSettingsOfTheirFetch`.
