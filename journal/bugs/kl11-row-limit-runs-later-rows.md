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

**Cost.** A paused query holds a worker, takes a round trip for each fetch, and cannot be replayed. The request flag
needs cluster version 3. Not measured.

**Test.** `RowLimitEffectsTest`, where `openPortalDrawsNoSequenceValuesForAnotherStatement` is expected to fail.
