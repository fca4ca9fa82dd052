# A portal ran past its row limit if a view had the side effects

Status: fixed

**Found by** an independent tester (a model), with `row_limit_ignored_through_view.py`.

**Symptom.** In a transaction, fetching one row of a view that takes advisory locks locked every row.

**Cause.** The session's node decided from the statement's text whether [its portal
pauses](kl11-row-limit-runs-later-rows.md).

**Fix.** Every query carries its row limit, the node that runs it decides from the plan, and the reply says whether it
paused.

**Cost.** Such a portal pauses even after its only row, so its transaction is not replayed in a failover.

**Test.** `RowLimitEffectsTest.laterRowsOfAViewDrawNoSequenceValues`.
