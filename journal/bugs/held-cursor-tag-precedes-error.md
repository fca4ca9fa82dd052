# DECLARE WITH HOLD sent its command tag before its error

Status: fixed

**Found by** a model, as a lead without a script.

**Symptom.** Outside a transaction block, a DECLARE WITH HOLD that was canceled, or failed in a later row, got `DECLARE CURSOR` and then the
error. No cursor existed.

**Cause.** The implicit commit computes the rows after the first chunk, and it followed the tag.

**Fix.** As the last statement of a query or before Sync, it commits before its tag, as a data statement does.

**Cost.** None.

**Test.** `InterruptSpanTest.heldCursorThatFailsInItsCommitGetsNoTag`.
