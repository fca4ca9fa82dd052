# Closing a paused portal got 57014 without a cancel

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** Under load, 5 of 237 portals that called `nextval` and were closed at their row limit failed their transaction.

**Cause.** If the portal's query had handed its transaction over, `Replayer` looked up its sequences after it had stopped. The stop
is an interrupt, which failed that lookup if another session's schema change had replaced the cached catalog.

**Fix.** `Replayer` compares executions only for a step that has had an earlier one.

**Cost.** None.

**Test.** `RowLimitEffectsTest.pausedPortalClosesAfterAnUnrelatedSchemaChange`.
