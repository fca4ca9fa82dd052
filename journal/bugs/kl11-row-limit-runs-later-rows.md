# Under a row limit, volatile functions also ran for later rows

Status: open

**Found by** an independent tester (a model): KL11.

**Symptom.** `SELECT id FROM job WHERE pg_try_advisory_lock(id)` with a limit of one row locked every job, and `nextval`
advanced for every row.

**Cause.** A query that calls such a function counts as a write, and a write runs to its end.

**Fix.** Outside a transaction block it is fixed: any query without a write in WITH stops at its limit. Inside one, the
portal can be resumed, so it still computes a chunk ahead, and the rest before another statement, as docs/sessions.md
says. A transaction runs one statement at a time, so a suspended one cannot outlast the next. Suspending at the limit
until then was rejected: it would forbid the rerun and the replay of every `fetchrow` of a locking read.

**Cost.** None.

**Test.** `RowLimitEffectsTest.laterRowsDrawNoSequenceValues` and `laterRowsTakeNoAdvisoryLocks`.
`laterRowsOfAPortalInABlockDrawNoSequenceValues` is expected to fail.
