# A portal runs past its row limit if a view has the side effects

Status: open

**Found by** an independent tester (a model), with `row_limit_ignored_through_view.py`.

**Symptom.** In a transaction, fetching one row of a view that takes advisory locks locks every row.

**Cause.** The session's node decides from the statement's text whether [its portal
pauses](kl11-row-limit-runs-later-rows.md).

**Fix.** Not attempted. The coordinator would have to decide from the plan.

**Cost.** None.

**Test.** `RowLimitEffectsTest.laterRowsOfAViewDrawNoSequenceValues`, which is expected to fail.
